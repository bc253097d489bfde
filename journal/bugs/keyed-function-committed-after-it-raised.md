# A keyed transaction function committed after it had raised

**Found by** an independent test of the clients.

**How it showed.** A link held the first try of a booking's commit for 7 s. The resend failed, since the seat had been taken, and the next run raised. The seat was freed, and the first try then booked it.
Likewise `txn` with `forget_failure` said `not_applied`, and paid after the next deposit.

**Cause.** Python and TypeScript took a failed condition as settling their earlier tries. With `forget_failure` it leaves no receipt, so it settles nothing if the condition can come to hold, as "absent" can.

**Fix.** A function's conditions are now all of kinds that [never hold again](../one-rule-for-transaction-functions.md). After a lost try, `txn` reports any other forgotten failure as an unknown outcome.
Reporting them all as unknown would have been shorter, but every conflict beside a dying node would then have failed its call.

**Cost.** A function's read of an absent key is a span condition, which shares no group.

**Test.** "Held commit", in `test/clients`, for both clients.
