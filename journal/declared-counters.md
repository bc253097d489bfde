# Declaring counters

## The problem

Three releases tried to tell a counter from a balance by its writes, and [each rule](refusing-to-lower-counters.md) failed both ways. At 0.5.0:

- A script's repair set back a counter with one or two writes, and its plain rewind or restore set back any.
- The console's only link for a refusal said that `billing/` held no counters. Following it set `billing/next-invoice` from 40 to 20.
- Repairs of JSON invoices were refused, since they "may be counters".
- The advised cure, `--always-leave counter/`, had a hole of its own. A tenant's invoices and counter were deleted together, the repair left the counter deleted, and the next invoice overwrote the first.

The first three come from guessing. The last shows that leaving is not enough: a counter needs a rule for writes too.

## The rule

A cluster declares its counters by prefix. Repairs leave them, and only a write that raises one is accepted. An exhaustive search of histories of up to six steps
found no number issued twice under that rule, and found one under each alternative:

| Option | What goes wrong |
|---|---|
| Keep it by adds, like a balance | The repair takes the bad draws out from under the good ones. |
| Only leave it | A bad delete or reset is left too. |
| A kind of write that is never switched off | A bad put beneath it goes, and takes the count with it. |
| The rule, but a restore puts the old number back | The numbers since the backup repeat. |

The search allowed only adds. Puts that raise the number are accepted too, since many services keep a counter by compare-and-set. A put of the same number is refused:
that is two writers who both drew it. `TestOfRacingPutsOfOneNumberOnlyOneCommits` shows that this alone makes blind puts safe.

## Where the check runs

| Option | |
|---|---|
| At the front door | It cannot judge a put, which needs the value, or a span delete, which should pass if no counter is in it. |
| Logged in each range, as a freeze is | Exact from one timestamp on. But it needs a job that reaches every range, a record that splits, and a wait for ranges that are down, for a setting that changes once. |
| **In the leader's evaluator, by the settings that its node last heard** | Chosen. Every path already goes through it: one range, a prepare, a group. A refusal is the branch's own error, so it counts only if that branch is taken. |

The price is that a node which has not heard the declaration does not enforce it. The command first waited only for the live nodes, [which was too little](bugs/declaration-returned-before-it-held.md). It now succeeds only once all have saved it, and the next section catches what slips through before that.
An old disk still forgot it, so since cluster version 7 [the ranges log the rules](rules-of-counters-in-the-ranges.md).
A cluster without counters pays one length test for each transaction. With some, each written key is compared with each prefix, and a blind put to a counter reads it, as an add does.
The refusal is `INVALID`, like an add to text. `REFUSED` was the first choice, but clients take that for a failed rewind, and every path already treats `INVALID` as final.

## Numbers that are only left

`--always-leave` lists of 0.5.0 may name outboxes, or counters in text, so they cannot become declarations that restrict writes. They count as an answer, and a repair is refused if the damage lowered one of their numbers.

- **Comparing the value at the rewind's time with the present one** needs no new query. It misses a counter that rose to 10, was deleted, and has since been drawn to 5. So each range replays the key's chain.
- **Refusing whenever a chosen write lowered it** leaves no way out. The refusal lasts only while the key is below what it was, so one `ebb add` lifts it.
- **Raising it in the rewind** would make a marker write a key that it leaves. A restore is ordinary transactions, so it has `--raise-counters`.
- **Which keys.** Watching every `--leave` would refuse a person who leaves a balance on purpose. But until counters are declared, `--leave` is how one names them, so then it is watched.
- **Which transactions.** With a filter, all that it chooses, since a script often deletes the counter and the rows in separate transactions. Without one, only those that wrote in the spans, or one tenant's deletion would block every other's rewind.
- **Three ways round it** were found by an independent trial: [a discarded transaction, an earlier rewind, and a restore's spans](bugs/repairs-revived-records-above-their-counter.md).

The coordinator asks beside each round of reading, from where it last stopped. Left keys are not fenced, so a deletion in the last round's few milliseconds is missed, as one just after the commit would be.
Where the left keys' history has gone, it goes by what remains.

It is a second pass over the left keys, from the index of changes. With 500,000 bad invoices and 5,000 counters on three nodes, a profile of six seconds of previews, which is one or two, gave it 0.31 s of processor time.
A whole preview took 1.0 to 2.9 s of that with or without it, on a machine too busy to show the difference. Folding it into the planner's own reading of the left keys would save the pass, but that reading has no values.

An undo cannot leave more than its rewind did, since it finds its transactions by that rewind's switches. So it is refused if it would lower a declared counter. It does not ask.

## Asking

The node that records a rewind or a live restore refuses it until the cluster or the call has answered. The answer for one call is the old field `not_counters`, which must now cover all that the rewind changes.
That keeps `--no-counters` of 0.5.0 working, and needs no gate. The console offers no link that answers: a person ticks a box.

A planner of 0.5.0 relies on the ranges to name suspects. Had upgraded ranges named none, it would have set counters back unasked in the middle of an upgrade. They now say that any key may be one.

## What was deleted

The ranges' survey of each key's last three versions, the search of JSON documents for fields named like counters, the planner's second pass, the summary's three lists of trends, `--not-counter` and the prompt's question: about 650 lines, and 50 of the model.
One hint stays. A preview advises leaving a prefix that holds most transactions only if its values are never changed, as in an outbox.

Three scripts that showed the guesses' misses expected a refusal or a warning, and still get the refusal. The script for a plain rewind's `cut` transactions took `--always-leave` for an answer, so its copy also says `--no-counters`. So does the copy of one other that starts its own cluster.

## A second reading

Someone who had not written the change compared the scripts and the tests with their earlier forms.

- **The two copies are as strict.** Each adds only `--no-counters` to its set-up, and its counter stays merely left.
- **The three scripts about the guesses tested nothing any more,** since an undeclared cluster refuses every repair. Their copies now declare the counters, or leave those of other forms, and demand that the repair commits and repeats no number.
  One counts down. Each of its draws lowers a left number, so its repair is refused, and that alone is accepted.
- **The removed tests** were about the guesses. Tests of the refusal and of declared counters replace them, for the command, the client and the console.
- **The checkers are stricter:** the simulator's and the black-box test's no longer excuse a refusal that blames a counter. But their mixed workloads declare none, so counters meet faults only in tests of their own.

It also ran an upgrade from 0.5.0 with a list to leave. Before cluster version 6 a repair still leaves a deleted counter deleted, as 0.5.0 does, since old ranges cannot answer the question.
After it, the old command could neither lower a counter nor get such a repair through. Its preview under `--ignore-always-leave` shows a counter set back, which the node then leaves or refuses.

## One rule for deletions

Every trial found another way for records to come back above a deleted counter, and each fix searched history a little further: other transactions, five minutes earlier, the backups.
No search can be complete, since history ends. A tenant's counter is deleted on Monday and its invoices on Tuesday, and on Wednesday those are brought back.

| Option | Verdict |
|---|---|
| Search the whole window, and all later backups | It still ends somewhere. A week at 4,000 draws a second is 2.4 billion versions for each restore. |
| A service follows the counters, and records each fall in the meta range | It covers every source of a fall. But each closed tenant then refuses every reviving repair for ever, so it needs a command to forget them, a pin, and erasure of its own. |
| Each version carries the most that the key has been | A forced put is also how a mistaken jump is taken back, or a year begun. Remembering past it needs that same command. |
| No deletion, even by force | The smallest. But a tenant's prefix could then not be deleted in one go. |
| **The deletion keeps the number, and the next draw goes on from it** | Chosen. The guard moves from the repair to the draw, which needs no history. |

The number is the deletion's value, so logs, snapshots and backups carry it with no new field. Collection and a full backup keep such a deletion, and clients never see its value.
An add on top of it is stored as an add of the sum, so chains replay as before. A put [is refused](bugs/put-drew-a-block-from-a-deleted-counter.md), which stops a service that counts by compare-and-set until `ebb add KEY 0` brings the key back.
A group's lock holds writes as they were asked for, so these few run alone. A span delete that is too large to list its keys is refused if it has a counter.

So a declared counter goes back only when an administrator names it and forces a lower number, and a deleted one no longer refuses the revival of another tenant's records.
A repair that takes back the deletion's own transaction, or a restore whose backup has the key, still asks for it to be brought back, since the application may read it.

**The searches stay.** I had hoped to delete them. But a list of keys that are merely left may name outboxes, whose deleted rows cannot be kept for ever, and a first incident comes before the declaration.
