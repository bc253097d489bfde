# A plan conflicted with its own token

**Found by** an independent model's test of repairs.

**How it showed.** Starting a rewind by tag again with its token was refused as a different plan.

**Cause.** The client looked for the tag's first write again, and the window had moved.

**Fix.** The request says that its time was found and not given. Then the recorded time stands.

**Test.** `TestTokenNamesAPlanWhoseTimeWasFound`.
