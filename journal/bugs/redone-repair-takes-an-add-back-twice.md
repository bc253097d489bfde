# A repair that is brought back takes an add back twice (open)

**Found by** reading the [guard of a fix's reversed adds](cut-rewind-after-a-revert.md), and then on real processes.

**How it shows.** A bad transaction puts a document, and adds 5 to a balance of 100. A fix reverts it, and is undone. A rewind that leaves the document takes the add back. Undoing the undo then brings the
fix back, and the balance is 95. It is the same with the two repairs swapped. With `--dependents cut` in place of `--leave` it is right, since the rewind then switches the document too, which holds the fix off.

**Cause.** A fix reverses an add by adding the opposite, and only its put to another key ties that to the original. The guard compares the two jobs when either starts, and passes over one that has been undone.
The undo of an undo starts neither, so nothing looks.

| Option | Note |
|---|---|
| Run the guard for an undo that brings a job back, against every later job | It closes this path, and is one more special case. It must also follow chains of undos, and races with a job that starts. |
| Have a fix switch the bad add off, as a rewind does | An add cannot be off twice, so the whole guard would go. It needs a marker, which [drafts](../drafts.md) bring. |

**Test.** `TestRedoneRepairTakesAnAddBackTwice` is expected to fail.
