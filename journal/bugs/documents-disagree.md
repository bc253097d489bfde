# The documents disagreed with each other in 24 places

**Found by** an independent model's listing of the promises.

**How it showed.** One page made a promise without condition, and another made an exception to it.

**Cause.** Each caveat had been added where its bug was met, and the pages that made the promise were not reread.

**Fix.** Where the stronger page was right, the product was mended. Otherwise the page that left out the exception now has it.

| They disagreed on | What stands |
|---|---|
| Old disks, wiped disks and clones (five places) | A sole voter waits, and a diverged replica is rebuilt. What is still assumed is in one table of `docs/promises.md`, and the README's limits point there. |
| Wrong clocks, and the order of one client's timestamps | See [cluster-time-stays-wrong](cluster-time-stays-wrong.md) and [later-write-stamped-earlier](later-write-stamped-earlier.md). |
| Whether `nodes lost --yes` trusts | It does not. |
| Whether a pin fails `status --check` | It does not. |
| Whether `read` can finish a scan | It can with the client and the commands. The console's later pages need `history`, and its page says so. |
| Exit code 7 | It also means a change that is known to be partial. |
| Requests that expire | etcd's protocol has limits of its own, to which the promise points. |
| How long a rewind can be undone | While the window or a pin reaches its commit. |
| Listings that cannot be pinned, pins that are widened, deletes on a full disk, `--memory` | The page with the exception was right. |
| A time before the cluster | The commands refuse it as a likely slip, and the Go client answers truly that there were no keys. |
| The defaults of `--max-discards` and of `init`'s timeout; the limits of a transaction; an alert that was not listed | The help and the pages now agree with the code. |
| What waits for the meta range; what a filtered rewind takes whole | The exceptions stand beside the promise. |

The second release's entries in the changelog are left as they were published.

**Test.** None can hold prose to prose. Each of the 24 was looked up again on the pages that it names.
