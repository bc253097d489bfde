# Scans across ranges

**Pages, with the keys accounted for by construction.** Every key of a scan is in a page, in a lane's unanswered
spans, or not yet given a lane, and only a range's answer moves it into a page. A split turns one lane into several. So there is no
check at the end that the answers tile the request: running out of lanes is that check. A page at another timestamp, or one that
makes no progress, is an error. The test compares 1,000 random scans with a model while ranges split and move and a twentieth of the answers are lost.

**A budget in bytes, not pages for each range.** A range may be one page or five hundred. With a fixed depth for each, the
small ones would leave memory unused and the large ones would stall. Lanes share 128 MiB, half of it kept for those nearest the consumer, and the one being consumed may always read two pages ahead,
or the others could starve it. This is reasoning; a fixed depth was not built. [Making the as-of scan fast](scan-speed.md) has how lanes are cut and which replica reads them.

**A limit starts with one lane,** and the width doubles each time a range runs out. 15 rows from a span of 1,000 ranges read at most three pages, and
never fetch most of the directory. An error in a later range waits its turn, because the limit may be reached before it.

**When to pin.** A pin is two writes to the meta range, which a short scan must not cost. Pinning after a second is not enough by itself: a scan that starts
50 ms inside the window is outside it by then, and the pin is refused. Neither is waiting for the first page to report the edge, since that page
can take longer than the margin. So a node's answer to a lookup carries the retention, from its own copy of the policy, and a scan near the edge pins before it reads.

The age of a timestamp cannot be taken from the client's clock, which is the highest timestamp it has seen and stands still while it is idle. "Write, wait 29 s,
read as of that write" would look brand new. It is taken from the last lookup's clock plus the monotonic time since. The test fails if that addition is removed.

**Current reads of a few keys take no locks.** Two rounds that find the same versions are a snapshot. It is tempting to skip the second read of the range that gave the
highest timestamp, since it has already answered at that time. That keeps the snapshot and loses real-time order: a write there that ends just after the first read,
and a later one in a range whose clock is behind, would be seen out of order. Every range is read twice, and the second round must really reach the first's
timestamp, since a node does not let a client drag its clock far.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- Rows come in key order. The client asks for 16 pages at once, from one large range or from several, and holds up to 128 MiB ahead, plus the pages in flight.
  With `Unordered`, it asks for four pages for each node, up to 128. With `Limit` or `Reverse`, each range is read a page at a time.
- A scan of a time more than half a second ago shares its pages among the replicas, and gives fewer to a slow one.
- `row.Key` and `row.Value` are not copied out of their page. They are safe to keep, but keep the whole page in memory.
  A loop that keeps neither can range over `scan.Borrow()` instead, which reuses the pages: a row is then valid only until the next.
- A scan pins its own history if it lasts over a second, or starts within 5 s of the window's edge, so a slow consumer does not lose it.
  If the pin cannot be had, the scan carries on without. A dead client's pin expires in 30 s.

## The finer rules, at `8fa4fda2`

A page ends at about 1 MiB, or after 60,000 steps from one version to the next, but only between keys (a history ends between versions). So a plan or an
activity query over a key with a million versions in its window takes one long page.

A page of a plan reads all of its range's span deletes since T. It ends where those that start after its first key would take more than about a sixteenth of the node's memory. If those that cover that key take twice as much, it keeps the oldest, and further pages bring the rest. Backups and searches do likewise. The preview of a plain rewind only counts them, in pages by time.
