# `condition_failed` left out large reads without saying so

**Found by** an independent test of the HTTP API.

**How it showed.** A transaction's condition failed, and its reads came to 9 MiB. The error had no `reads`, and nothing said why.

**Cause.** An answer has one error, and the condition's hid that of the reads.

**Fix.** `error.txn.reads_omitted` gives the reason. It is a new member, and costs nothing else.

**Test.** `TestFailedConditionSaysThatItOmitsLargeReads`.
