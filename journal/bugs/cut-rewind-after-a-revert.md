# A rewind that cuts reversed an add that a fix had reversed

**Found** while reading the advice that `ebb fix` gives for adds, before any release.

**How it showed.** A bad transaction put a document and added 5 to a balance of 100. `ebb fix --revert` brought the balance back to 100. `ebb rewind --dependents cut` of the same tag then made it 95.

**Cause.** A reverted transaction stays on. Only the fix's put over its document holds it, and a rewind that cuts decides the balance without looking at the document. The model of the rule had no such rewind.

**Fix.** The node refuses to start a rewind that cuts while a revert that made adds, and whose spans, time and tags may overlap it, is in force. Undoing the fix, or choosing its tag too, lifts that. The check reads the records of jobs, so the rewind's preview does not show it.

**Test.** `TestRewindThatCutsDoesNotReverseAnAddAgain`.
