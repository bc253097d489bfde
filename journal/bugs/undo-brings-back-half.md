# An undo brought back half of a transaction, and reported none cut

**Found by** an independent model's test of rewinds and pins, and again by one that judged random histories by invariants.

**How it showed.** One rewind took an invoice, and a second took its posting. Undoing the first brought back the invoice alone. The eager model had the same rule, so no checker objected.

**Cause.** An undo looked only at what its own rewind had switched.

**Fix.** If its census lacks some write of a transaction, an undo asks every range for the writes switched since its rewind (`repair/later.go`). One that was switched the same way
makes the transaction an exception, or with `cut` has it listed as cut. The question is asked again inside the fence, as of the commit, since the other keys are not fenced.

**Not chosen.** Refusing: the good transactions could then not be had back. Asking only before the fence: a rewind that commits in between tears the transaction all the same.

**What went wrong on the way.** Only the undo's spans are pinned. The first version failed 5 of 400 seeds, when an undo had stalled until the other keys' history was gone. It then
read the jobs' records, and asked only where and when a later rewind had been: 4 of 1,500. In those the history that the rule needs is really gone, so the undo is refused and offers `cut`.
The checkers accept that refusal only from such an undo (`Job.LacksHistory`).

Reading the change again showed two more mistakes. The account named the prefix of the other write, which the user may have no right to see. And the question inside the fence
moved the plan on, though an attempt that fails has not had all its spans held up to then.

**Cost.** Such an undo needs every range to answer, and has one more round inside its fence. Two of them can wait for each other's fences until one attempt times out.

**Tests.** `checkUndo` in the model's random histories, `TestAnUndoBringsBackNoHalf` and `TestAnUndoBringsBackNoHalfAtItsCommit`. With the fix taken out, the planted fault survived the property test, so it cannot be relied on here.
