# A resent rewind was judged by the settings of the day

**Found by** an independent test of the clients.

**How it showed.** A rewind with an idempotency key committed, and someone then ran `ebb settings --always-leave`. The same request now got `conflict` and `not_applied`, so its caller might rewind again. 0.4.0 did so only for a saved preview, or if all the keys were now left.

**Cause.** The node applied the settings and checked the preview before it looked the token up. It also compared the left keys less those that the settings leave, which for a plain rewind changes with the settings.

**Fix.** Those refusals count only if the token is new. Two plans are the same if each leaves all that the other was asked to. A client that finds every key left still asks the node, if it has a token.

**The first fix caused a bug.** An independent attempt to break it sent such a plan, with a new token, to a node of 0.4.0. That applies no settings to a plain rewind, so it set a counter back.
Asking only from cluster version 5 left such a resend refused amid the upgrade. The client now asks with a ticket that no node issues. Either release then gives the token's rewind, and can start none.

**Cost.** A token that is used again with a plan that differs only in always-left keys gets the first rewind, and no conflict.

**Tests.** `TestResentRewindIsFoundWhateverIsAlwaysLeftByNow`, `TestAPlanMeansTheSameToNodesOfBothReleases` and `TestTokenRewindsNothingThatIsAlwaysLeftBeforeAnUpgrade`.
