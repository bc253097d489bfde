# A second fix under a used idempotency key reported success

**Found by** an independent test of the clients.

**How it showed.** A revert ran under an incident's key. More damage came, a new preview counted nine invoices, and its plan was posted with the same key. The answer was the first fix's record, in the phase `done`, and the nine stayed damaged.

**Cause.** The two plans differed only in their snapshot. The node leaves that out when it compares plans, because a sender that gives none takes a later one at each try.

**Fix.** Only the sender knows whether the snapshot was given. So `Fixes.Start` compares a given one with that of the record which comes back, and fails with `ErrConflict`. HTTP and the console start fixes through it.

**Not chosen.** A field that tells the node would have waited for the next cluster version, and would not have helped Go clients of 0.6.0 either.

**Cost.** A program that previews again after a crash, and starts the new plan with the old token, now gets `ErrConflict` with the first fix's id in its message. It got that fix's record.

**Test.** `TestUsedTokenRefusesAFixWithAnotherSnapshot`.
