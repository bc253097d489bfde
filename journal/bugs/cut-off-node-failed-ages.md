# One cut-off node failed a third of the calls that name an age

**Found by** an independent test under faults, through the Python and TypeScript clients.

**How it showed.** One node of three was cut off from the others, and clients reached all three. Every call by an age or a recent date that went to it failed with `clocks_disagree`, though all clocks were right.

**Cause.** One error stood for two things: that the clocks are wrong, and that this node cannot tell. A Go client asked other nodes first. But the node that serves an HTTP call is cut off from those, and no client resends after a conflict.

**Fix.** Where no clock is seen to be wrong and no doubt is on record, the refusal is unavailable, so every client tries another node. That covers a node that hears a minority, and also one that hears most but has just restarted, or cannot reach the timekeepers or the meta range. The Go client had not asked a second node in those cases either, and now does.

| Option | Verdict |
|---|---|
| Have the clients resend after `clocks_disagree` | Plain HTTP callers and load balancers would gain nothing, and wrong clocks would cost every call its whole timeout. |
| Refuse all HTTP reads at a cut-off node | It can still answer reads by timestamp rightly. |

**Cost.** If every node is in that state, a Python or TypeScript call takes its timeout to fail. In Go the error is both kinds, so programs that test for either keep working.

**Tests.** `TestCutOffNodeIsUnavailableForAgesAndDates` and `TestAgeIsAskedOfAnotherNodeIfTheFirstCannotTell`.
