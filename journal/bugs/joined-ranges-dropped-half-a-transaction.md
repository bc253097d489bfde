# After a recovery joined two ranges, a transaction lost a write

**Found by** an independent test of ranges and transactions.

**How it showed.** A range split after the last backup, lost its nodes, and was rebuilt from the backup as one. A later transaction over both former halves was acknowledged with one write missing, in three runs of five.

**Cause.** The coordinator still had two routes, and sent two prepares with one id. The range took the second for a copy of the first, by its id alone.

**Fix.** A prepare or a fence is a copy only if the lock has all its keys. Otherwise the attempt ends, and the next has the new route.
Keeping the ranges apart would not do, since clients may know of splits that no survivor saw. Nor would clearing the routes, since a call may have divided its keys already.

Everything else that goes by an attempt's id, or assumes that ranges only split, was read against a join:

| What | Finding |
|---|---|
| A rewind's hold on a spared range | The second part dropped the first one's hold, and then stood for both. A hold now counts, and is dropped, only for its own keys. |
| A read's hold | Its release now needs a hold on the same keys. |
| A group's prepare | It already refuses a second one. |
| A resolve, and a deletion in steps | They act on the whole lock, so a second one finds nothing to do. |
| Decisions and receipts | They belong to one anchor key. |
| Staged exceptions | Another piece under the same number is refused, and a recovery cancels the rewinds that had staged any. |
| A freeze | Its parts are united. |
| The map of routes, and the meta leader's directory | A higher generation replaces every entry that it covers. |

**Cost.** One more attempt for each coordinator that has an old route. The comparison runs only when a lock with the id exists.

**Test.** `kv/replica/testdata/joined.txt`, and `TestHoldCountsOnlyFromItsGrantUntilItExpires`.
