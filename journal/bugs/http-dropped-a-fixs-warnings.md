# Over HTTP, a fix's warnings were dropped

**Found by** an independent test of the clients.

**How it showed.** A bad writer went on after a preview. The command warned that nine invoices stayed damaged, and Python's `fix()` returned no warning. A fix's preview over HTTP also left out an erased invoice without a word.

**Causes.** Both clients poll a fix until it is done, and then ask with `wait=true` for its warnings. The handler skipped the wait for a job that had committed, and the warnings with it. The member `erased` was added only to operations with no timeout, and a fix's preview has one.

**Fix.** `wait=true` always goes through the Go client's wait, which is what the command does. So it also reports a commit that a lost range may lack. The preview is marked as one that reads spans.

**Cost.** Waiting for a job that is done makes one more read of its record, and the search for late writes.

**Tests.** `TestWaitingForAFixThatIsDoneWarnsOfLateDamage`, and `testdata/erasure.txt` in `httpapi`.
