# An HTTP scan of large rows always failed on a small node

**Found by** an independent test of the clients.

**How it showed.** On idle nodes of 256 MiB, a scan of 4 MiB rows in several ranges failed as `overloaded` every time.

**Cause.** The rows that it had gathered took the node's room for answers, and the node's own replica then refused the next page.

**Fix.** HTTP answers are counted apart from that room, as HTTP bodies already were. A listing also reads one page at a time, as for etcd's clients. That was tried alone first, and was not enough: one row took over half of the room.

**Cost.** A page that draws on many ranges takes more round trips. HTTP answers may take a sixteenth of `--memory` beside the node's other answers.

**Test.** `TestScanOfLargeRowsFitsASmallNode`.
