# An import that had written a counter could never be finished

**Found by** a trial of Ebb as a billing database.

**How it showed.** An import failed partway, after it had written a declared counter. Each later try stopped at "a put must raise it", exited with 7, and advised another try. The only way on was `--force`, which would also lower counters that had been drawn since.

**Cause.** A counter refuses a put of the number that it holds, and that refused the whole batch. The advice did not depend on the error.

**Fix.** When a batch is refused, the import reads its counters, and sends it again without those that have reached their rows' numbers. One that holds the same number counts as written. If any is higher, all other rows are still written, and the command then fails and names it. After any other refusal of a row, it no longer advises the same try.

| Option | Verdict |
|---|---|
| Let a counter accept its own number | Two writers that had both read 4 could then both put 5, and issue it twice. |
| Read the counters before every batch | Every import would pay, and would need the right to read. |
| Leave a higher counter with only a note | Built first. `TestOnlyAnAdministratorLowersACounter` failed, and rightly, since the command exited with 0 without storing a row. |

**Cost.** None unless a batch is refused. A user who may not read the counters is told to take their rows out.

**Tests.** `TestImportWithCountersCanBeRunAgain` and `TestImportDoesNotAdviseATryThatMustFail`.
