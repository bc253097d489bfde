# A range trusted the digest that a resend came with

**Found by** an independent test of the clients, from reading the code.

**How it showed.** A program that speaks Ebb's protocol sent an old idempotency key and digest with other adds. It was told that they had committed, with those keys' numbers at that time, which it might have no right to read.

**Cause.** The range compared the receipt's digest with the one in the request.

**Fix.** It works out the request's digest itself.

**Cost.** One hash of a transaction that has a receipt. First copies pay nothing.

**Test.** `TestAnotherTransactionWithTheSameDigestIsNoCopy`.
