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
