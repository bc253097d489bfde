# An opposite add says which adds it reverses

**Problem.** A revert takes an add back by adding the opposite, and both stay on. Only its put over the same transaction's document kept a later repair from taking the add back again.
A rule over the jobs' records [refused whatever might break that tie](bugs/redone-repair-takes-an-add-back-twice.md). It had 375 lines, refused repairs that were right, and [still missed two ways](bugs/add-taken-back-twice-after-a-purge-or-a-recovery.md).

**Decision.** The key's own history has the tie, so nothing that happens to another key or to a record can break it. `chain/reversals.go` has two rules: an add stays on while its opposite is, and no two opposites of one add are on together.

- A fix's version already had a link for each of its transactions, named after one of those that it reverts. As a rule that is the only one, so most of what 0.6.0 stored says it exactly.
- Where several were reverted together, the version now names the others too. It ends in an entry which says that the list is whole, and whether it is a revert's or a draft's. These entries have a count of 0, which 0.6.0 passes over, so the disk format is the same.
- A range turns the two rules into exceptions, or into edges for the planner where the outcome depends on another transaction. Markers mean what they did.
- A revert leaves an add whose opposite is on, and reads a balance again if another fix has added to it meanwhile.

| Option | Verdict |
|---|---|
| Count purges and lost records as cuts too | Two more special cases, and more needless refusals. |
| Have a fix switch the add off, as a rewind does | A fix would need markers, and its undo would no longer be a rewind of its tag. The adds of 0.6.0 would need a second rule. |
| Ignore an opposite add in the replay while its original is off | It changes stored reads. Folded chains and runs of adds also rely on fixed amounts. |
| Let an opposite add hold every add beneath it | A busy balance could not be repaired for another incident. |
| **Name the adds, and tie their transactions** | Chosen. I had once rejected it because the planner is quick only while adds build on nothing. But only a key with a fix's add above a concerned one pays. |

**What 0.6.0 stored.** Its versions have no last entry. A link whose namesake's add is its exact opposite is taken to reverse only that. Any other link, a draft's included, is taken to reverse every earlier add to its key that was not a transaction by itself.
That keeps too much until the fix leaves the window or is undone. I tried narrowing it by the fix's record on paper, and dropped that, since a recovery can lose the record.
One case is not covered: three or more adds to one key, reverted together by 0.6.0, of which all but the namesake's cancel out. Only their document still holds those others.

**During an upgrade** a range of 0.6.0 sends no ties. So below cluster version 7, `rewind/old_ranges.go` refuses a repair beside a revert that anything may have cut. It goes with its gate.

**Cost.** A fix's add takes 10 bytes more for each key, and about 19 for each further transaction that was reverted along with the first. Filtered rewinds and fixes no longer list the jobs in each round.
A key with ties is not folded, and a plan starts again if a revert adds to one of its long chains.

**Wrong guesses.** The model found a discarded opposite add that was listed with no reason, since a listing skips the other writes of a key that has only adds. A trial on a half-upgraded cluster crashed a node: the refusal came before the plan had an account.

**Tests.** `TestRepairsAmongRevertsEqualTheModel` has reverts that put no document at all. The two searches of sequences of repairs now also fail on any refusal for this reason.
