# A rewind's decision is its job record

Rounds now go by node, and spare most ranges: see [wide rewinds](wide-rewinds.md). The rest stands.

**Problem.** A rewind over thousands of ranges must happen once or not at all, while its coordinator may die or freeze,
a range may give up on its fence, and a person may cancel. Traffic in the spans waits from fence to resolve.

**Decision.** Commit, abort, cancel and takeover are each a conditional update of one record in the meta range, on its
phase and attempt. The starting design logged the decision apart from the job, as for a transaction, and kept it until
the job had recorded it. That was not built: two records need a rule for every way in which they can disagree. The price
of one is that no rewind commits while the meta range is down, and that a range holding an overdue fence must wait for it.

- **An unknown outcome is settled by trying the opposite.** If the commit's answer is lost, the coordinator tries to abort
  the same attempt. One of the two wins, and the record says which. Reading the record is not enough, since the commit
  may still be on its way.
- **Fences are lifted before the abort is recorded**, when fencing itself failed. Only this coordinator could commit that
  attempt, so the spans need not wait for the meta range.
- **The coordinator's beat is a record of its own.** In the job's record it would make the decision lose a race while
  traffic waits. The beats are also the list of running jobs, so adoption never reads old ones.
- **The pin has no expiry.** Renewing it was the plan. But a job is always adopted, so its pin never lacks an owner, and an
  expiry could only fire during a long outage of the meta range, which is just when the history is still needed. The pin
  goes in the transaction that ends the job.
- **Arming must end with one clean pass.** While ranges are down only those are asked again, and then all once more.
  A job that cannot arm logs nothing in any range.
- **Resolving does not stop at the first error**, as fencing does. One dead range must not keep the others fenced.

## Measured

Five node processes on one shared 32-core VM with a load average above 100, one changed key in each range, 7 rewinds each:
`go test ./internal/cluster/rewind -run - -bench . -benchtime 7x`. Median and worst, in ms:

| | The rewind, at the client | Longest write in the first range |
|---|---|---|
| 200 ranges | 56, 78 | 30, 42 |
| 4,000 ranges | 461, 570 | 247, 454 |
| 200 ranges, coordinator killed at the start | 1,723, 1,969 | not measured |

Each range gets its own probe, prepare and resolve. Batching them by node was not tried, since the targets of 250 ms and
1 s were met. It is the first thing to try if the stall over thousands of ranges matters. Takeover is nearly all waiting:
1.4 s without a beat, and up to 0.5 s until the next look.

## How it is checked

Overlapping jobs run in virtual time against fake ranges, with late and lost messages, splits, crashes, pauses and
cancellations. Of six bugs put in on purpose, the tests caught five. The random runs missed one of those, which only a fixed
story shows: a frozen coordinator commits an attempt that a range has aborted. Nothing caught the sixth, which gave an old
attempt's fence the outcome of a later one; it has its own check now.

The tests found one real bug. An undo goes back to just before a timestamp from another node's clock, and was checked
like a time that a user names, so a node whose clock was far enough behind would have refused it as being in the future.

The simulator found a wrong answer, in one seed of 100,000. A coordinator's machine was saved with its memory. Another life of the
same node took the job over, and staged a key's value under attempt 2. The machine was then reverted, and the first coordinator saw
its own node in the record and went on with attempt 2. Another rewind had changed that value meanwhile, but the range took the new
piece for a copy of the old one. We had suspected the plan, which was right both times. The record now counts takeovers, and a
coordinator owns the job only at the count that it began with. A saved coordinator that itself runs on, and is then
reverted within one attempt, needed [a further fix](bugs/reverted-coordinator-stages-twice.md).
