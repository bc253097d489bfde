# A drafted function that writes nothing is refused needlessly (open)

**Found by** an independent test of drafts. Release 0.6.0 commits such a draft, but [can break its order](redrafted-function-saw-later-ones.md).

**How it shows.** Function 1 corrects `a`, 2 reads `a` and `b` and finds nothing to do, and 3 corrects `b`. Traffic overtakes 1. Every `commit` then refuses 2 with `conflict`, and later functions that write `a` wait for it. No error names those.

**Cause.** The nodes do not know of function 2, so the first fix commits 3. When 2 is run again it would see the write of 3, and [the rule](../order-of-a-draft.md#the-rule) refuses that.

**Considered, and not built.** Accepting a run that stays silent is unsound, since it may be silent only because of the later write. The run would have to read `b` as it was before that write, or the nodes would have to hold 3 back. Either needs the model first.

**Test.** `TestSilentFunctionThatStaysSilentIsRefused` expects the bug. All three clients have the rule.
