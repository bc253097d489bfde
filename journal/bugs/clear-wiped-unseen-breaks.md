# Clearing a check wiped breaks that nobody had seen

**Found by** an independent test of the console.

**How it showed.** A page showed four breaks, which were repaired. Another deploy then broke sixty rows. Clear ended the alert for all of them, and the check no longer named that deploy.

**Cause.** The request said only which check to clear.

**Fix.** It carries the time up to which the user has seen the check, and is refused if a break or a skipped time came later. The console's button and the command that `ebb check show` prints both give it, and HTTP takes it as `until`. Without `--until`, the command shows the writers first, and asks if it is on a terminal.

The Python and TypeScript clients at first still sent only the name. Their `clear_check` and `clearCheck` now need the time, or `None` or `null` to forget all. That breaks their callers, but an optional argument would have left the default unsafe. A client that remembered its last listing would take one thread's look for another's.

Comparing the number of breaks would be fooled by a colleague's clearing, followed by as many new ones.

**Still open.** Go's `Checks.Clear`, and HTTP without `until`, forget every break. Making them refuse would break the programs that call them, and has not been tried.

**Tests.** `TestClearEndsOnlyTheBreaksThatWereShown`, and "clearing a check ends only the breaks that were seen" in each client's own tests. `TestClearWithoutATimeEndsBreaksThatWereNotSeen` is expected to fail.
