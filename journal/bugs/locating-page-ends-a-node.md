# A page that no client sends ended a node

**Found by** `TestOddRequestsStopNoNode`, before the change that caused it was released.

**How it showed.** A node panicked on a query for chains that asked to locate, with a filter and without a tally.

**Cause.** The fix for listings read span deletes for every filtered query but those that locate. The code that merges them in went by the old condition.

**Fix.** Such a query merges none in. The same run showed that the test cluster no longer named a panic, since it went by exit code 2. It goes by SIGABRT.
