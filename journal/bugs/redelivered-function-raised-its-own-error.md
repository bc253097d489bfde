# A redelivered transaction function raised its own error, though its key had committed

**Found by** an independent test of the clients.

**How it showed.** A function took 50 from a balance of 70, and raised "declined" if there was too little. Its second delivery, with the same idempotency key, saw 20 and raised. So a payment that had been made was reported as refused.

**Cause.** Only a commit looked the key up, and a run that raises sends none.

**Fix.** Before it lets the error out, `transact` sends the key with a condition that never holds, and `forget_failure`. That gives `key_reused`, or leaves the key unused.
Confirming the reads under the key would have saved a round trip, but would use the key up, so that a declined payment could never be tried again.

**Cost.** One round trip for a keyed function that raises.

**Tests.** "A redelivery learns that its key has committed", in Python and in TypeScript, and "serial order" in `test/clients`.
