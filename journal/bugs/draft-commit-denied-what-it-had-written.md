# A draft's commit said that it had written nothing, and one erased key blocked the rest

**Found by** an independent test of the clients, with no fault.

**How it showed.** Of three drafted refunds, the first customer was erased and the third was written meanwhile. `commit` refunded the second, and raised `erased` with the outcome `not_applied`. A caller who believed that and drafted anew refunded twice. Each further call made an empty fix, and the third was never refunded. If a transaction wrote only erased keys, Python and TypeScript returned with just a warning.

**Cause.** The outcome was corrected only for the commit's own `conflict`, and any other error passed with that of its one request. Drafting the rest gave up on all functions at the first error.

**Fix.** Every error leaves `commit` through one place. Its outcome is `applied` once any fix has written, and `unknown` while one has not been seen to end. In Go, `ErrUnavailable` then becomes `ErrUnknownOutcome`. A function that fails waits, the others commit, and its error comes last. Transactions that cannot be listed are reported in the same way. [The order of a draft](../order-of-a-draft.md) says which functions wait with it.

**Cost.** None in speed. A function that fails is run again with each further fix.

**Tests.** `TestErasedKeyHoldsUpNoOtherFunction`, `TestFunctionThatFailsHoldsUpOnlyThoseThatShareItsKeys`, their likes in Python and TypeScript, and `TestInterruptedCommitListsEveryFixAndSaysWhatItMayHaveDone`.
