# A check's repair ignored what happened after a break

**Found by** an independent test of [the fix that chose only breaks](check-advice-took-back-sound-writes.md).

**How it showed.** The printed revert broke a row that its writer had mended in a second write. It mended half of a row that was spoiled twice, and reported success. For a sum it took back mends, and an invoice whose posting someone had added since. It also deleted twenty new rows, if the first break was of an old one.

**Cause.** `Checks.Narrow` took every listed break for damage, and the advice looked for a created row only at the first.

**Fix.** `Checks.Narrow` chooses a break only while it is still damage, and refuses where later writes have built on it.

| Since the break | Verdict |
|---|---|
| The row passes or is gone, or the group's sum has been zero | It is left alone. |
| The row fails, and the fields that the rule names are as the break left them | It is taken back. |
| One of those fields has changed, or another writer has moved the sum part of the way back | Refused. |
| Its transaction is damage in only some of its rows or groups, or created a row under a `--require` | Refused. |

The command line and the console run the same test before they offer the repair, and otherwise give the reason and lead to the breaks. If that takes over three seconds the offer is printed, and is tested when it is taken. The offer of a whole tag, for a sum that a batch has moved, is gone.

Refusing every row that was written since would lose the repair to any payment of a broken invoice. Judging the repair's own preview would be exact, and was not built: the present rule does not look at the rows that a chosen transaction wrote without breaking them, nor at a mend of a sum that the check has yet to judge.

**Cost.** The repair holds its breaks in memory, and reads their rows twice and the writer's transactions once. For a sum it scans the terms once for each half of the longest expression's worth of group names. That was not timed. Some reverts that would have worked are refused, and `--transactions-from` still runs them.

**Tests.** `TestRevertOfBreaksChoosesOnlyWhatItMends`, `TestRewindOfBreaksKeepsWhatIsMended`.
