# Two nodes that were cut off together denied a new user

**Found by** an independent model's test of the fixes to logins.

**How it showed.** A partition parted two nodes from three, and a user was added. 20 of 20 of its scans of the past failed with "the token is not valid".

**Cause.** The [fix for a lone node](cut-off-node-denies-a-new-user.md) let a node deny after any check of its users, even one with peers. A grant succeeds however many nodes are silent, so peers prove nothing about it.

**Fix.** Only an answered report gives a node the right to deny. The other way, to fail a grant when too many nodes are silent, would have kept a sound majority from adding users.

**Cost.** While the meta range is down, a bad token or a forbidden call is still refused, but as by a node that cannot be reached, so the client tries until its timeout.

**Test.** `TestNodesThatAreCutOffTogetherDoNotDenyANewUser`.
