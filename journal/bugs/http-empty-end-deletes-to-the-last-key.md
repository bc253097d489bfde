# An empty or undefined end deleted everything up to the last key

**Found by** sending empty members, which the manual says are refused. No release had it.

**How it showed.** `{"delete_span":{"start":"m","end":""}}`, as from a variable that was not set, deleted every key from `m` on. A rewind accepted such a span too.

**Cause.** Empty parameters of a query were refused, but a body's bounds went straight to the Go client, where an empty one means none.
The TypeScript client had a second way there. `JSON.stringify` drops an undefined member, so a transaction lost an undefined `end`, or an undefined `if`.

**Fix.** The node refuses an empty bound. The client sends an undefined member of a transaction as `null`, as it already did in plans, and the node refuses that.

**Tests.** `TestScripts/mistakes` in httpapi, and "a member that is undefined does not widen a transaction" in the TypeScript client.
