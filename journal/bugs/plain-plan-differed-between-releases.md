# Amid an upgrade, a plain rewind's plan meant something else at the next node

**Found by** an independent test of the operator's tools. It came with [the fix for counters](repair-set-back-unrecognised-counters.md).

**How it showed.** A new node's preview left `counter/`. Its plan, posted to a node of 0.4.0, set the counter back.
And a rewind with `ignore_always_leave` that was sent again to the other release was told that its token had another plan.

**Cause.** The plan relied on its receiver to add what the settings leave, which 0.4.0 does only with a filter. The two releases also recorded one request differently.

**Fix.** A confirmed or saved plan without a filter names all that it leaves. Below cluster version 5 its job is recorded as 0.4.0 would, and a token matches in either form.

**What that missed.** A plan that was never previewed left the counters only at a new node, so an old node called its resend another plan. So did every node after `--stop-leaving`.
The request now says which left keys its client added. The record lists just those as always left, and 0.4.0 leaves them out of its comparison. A Go client that an old node refuses asks for the token's rewind without them.

**What that missed in turn.** I took 0.4.0 to ignore the field, but it refuses it, so the client sent the request without. An old node then recorded the added keys as asked for, and a resend after a change to the setting was a conflict.
No later node can tell that record from one of a plan that did leave more. So a plan with a caller's token now starts nothing at such a node. It still finds a rewind that the token has started.

| Option | Against it |
|---|---|
| Match a record that leaves more than the resend | A plan that really differs would be told that it had run. |
| Keep the added keys in a field that 0.4.0 stores and does not compare, such as the reason | The record would say what nobody had said. |
| Refuse every plain rewind at an old node | One without a token cannot be resent, and `ebb rewind --yes` has none. |

**Cost.** A field in the request. At a node of 0.4.0, a plain rewind with a token is `ErrUnavailable` if it relies on the settings to leave some of its keys. A confirmed preview names those keys, and so is not refused.

**Tests.** `TestAPlanMeansTheSameToNodesOfBothReleases`, `TestProgramThatIsRebuiltFirstStartsNoRewindThatItCouldNotResend`.
