# After a short cut on an idle network, a client stayed down for seconds

**Found by** an independent attempt to break [the fix for a full network](clients-kept-the-network-full.md), before its release. Calls were slow for up to 3.4 s after the cut had healed, and some that began then failed. The earlier client took 0.3 s.

**Cause.** The client gave its old connection extra time whenever the node had been hard to reach. A cut looks like that too, and behind a firewall that has restarted the old connection never answers.

**Fix.** It does so only if the kernel's round trip shows a queue. In sixteen cuts no call then failed, and none was slow after 0.75 s. Six nodes on a full network recovered as fast as before.

**Test.** `TestOnlyAQueueHoldsANewConnectionOff` has the rule. No test makes the cuts.
