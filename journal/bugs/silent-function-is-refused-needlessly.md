# A drafted function that writes nothing is refused needlessly (open)

**Found by** an independent test of drafts. Release 0.6.0 commits such a draft, but [can break its order](redrafted-function-saw-later-ones.md).

**How it shows.** Function 1 corrects `a`, 2 reads `a` and `b` and finds nothing to do, and 3 corrects `b`. Traffic overtakes 1. Every `commit` then refuses 2 with `conflict`, and later functions that write `a` wait for it. No error names those.

**Cause.** The nodes do not know of function 2, so the first fix commits 3. When 2 is run again it would see the write of 3, and [the rule](../order-of-a-draft.md#the-rule) refuses that.

**Considered, and not built.** Accepting a run that stays silent is unsound, since it may be silent only because of the later write. The run would have to read `b` as it was before that write, or the nodes would have to hold 3 back. Either needs the model first.

**Worked through later, and not built.**

| Way | Why not |
|---|---|
| Have function 3 also read `a`, so that the nodes hold it back with 1 | It needs no change to the nodes. But a draft that corrects an invoice, checks it against a total and adds to that total, 2,000 times, would gain two million reads. And it does nothing if 1 only adds to `a`, since 3 would then conflict with every other add. |
| Run 2 again with `b` as of just before the fix | That is right only if no earlier function wrote `b` in the same fix, and a scan would have to piece two times together. |
| Send the silent function to the nodes as a step with no conditions of its own | Its cost is linear, and it is exact. It changes the positions, the file and all three clients, and needs a gate. This is the one to build. |

**Test.** `TestSilentFunctionThatStaysSilentIsRefused` expects the bug. All three clients have the rule.
