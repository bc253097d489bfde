# A rewind that cuts reversed an add that a fix had reversed

**Found** while reading the advice that `ebb fix` gives for adds, before any release.

**How it showed.** A bad transaction put a document and added 5 to a balance of 100. `ebb fix --revert` brought the balance back to 100. `ebb rewind --dependents cut` of the same tag then made it 95.

**Cause.** A reverted transaction stays on. Only the fix's put over its document holds it, and a rewind that cuts decides the balance without looking at the document. The model of the rule had no such rewind.

**Fix.** The node refuses to start a rewind that cuts while a revert that made adds, and whose spans, time and tags may overlap it, is in force. Undoing the fix, or choosing its tag too, lifts that.

**What the first fix missed.** It looked only at the start of a rewind with `--dependents cut`. A rewind that keeps transactions whole but has `--leave` for the document is as blind, and so is an undo that cuts.
A fix could also start after the check, and the preview promised what would be refused. The check now covers those, and runs in the preview, before the fence and, [at first](cutting-rewind-listed-jobs-inside-its-fence.md), inside it. Other rewinds read nothing more.

| Option | Why not |
|---|---|
| Have a fix's add hold every earlier add to its key | A busy balance could then never be rewound for an unrelated incident, nor could the lone adds that a fix leaves to a rewind. |
| Store in the fix's add which transactions it reverses | It is exact, where tags, times and spans also refuse some safe rewinds. But it changes the disk format and the planner for a rare sequence. |

**Tests.** `TestRewindThatCutsDoesNotReverseAnAddAgain` and `TestRewindDoesNotReverseAnAddThatAFixHasReversed`.
