# A split that timed out was reported as not made

**Found by** an independent model's test of the clients.

**How it showed.** `ebb split` with a short timeout exited with 5, and had split.

**Cause.** The router's list of requests that change something lacked the split.

**Fix.** It is listed, so the outcome is reported as unknown. The others that are not listed are reads, or are sent by nodes and by the steps of a transaction.

**Test.** `TestAnUnansweredSplitMayHaveBeenMade`.
