# Some changes could miss the audit log

**Found by** a review of the promises.

**How it shows.** A program that speaks Ebb's protocol releases a person's pin named `scan/mine` as a scan would release its own. The log counts the request, and has no entry for it.
The entries of [eight actions](../../docs/audit.md#how-far-to-rely-on-it) can also be lost with the disks that hold them. In the simulator, an operator trusts the only node of three that is up. That node is then lost, the others return, and the log has no entry for it.

**Cause.** Scans take their pins from the client, so [a node cannot tell them from a program that passes for one](pin-escapes-the-audit-log.md). The eight must work while the meta range is down, so their entries cannot commit with them.

**Fix for pins.** Only a name of the form that readers make up, with 16 hexadecimal digits, counts as a reader's, and people may not add such a pin. A mark on the pin would have needed a read before each request could be classed.

**Cost.** `ebb pin add` refuses those names.

**A slip.** A program that speaks Ebb's protocol could still [add a lasting pin under a reader's name](persons-pin-passed-for-a-readers.md).

**Fix for the eight.** Three gaps left an entry on one disk although a second node was in reach. The node asked only three others. It never asked again. And it answered when its caller's time ran out, whether or not anybody had the entry.
It now asks 3 nodes, then 24 more, then all, and asks again at each flush until one has it. It asks for two keepers if its own disk has failed to save the entry. If time runs out before every node has had 1.5 s, the caller gets an unknown outcome. The flush that follows has time, and its finding answers the retry.

| Option | Verdict |
|---|---|
| Put every entry on a second disk before its action, as for a split | `init` has no second node yet. Each refused `trust` would also be listed as of unknown outcome. |
| Ask all nodes at once | Hundreds would each sync the entry, and then race to deliver it. |
| Refuse the action if no node can be reached | It may be what ends the outage. So a node that is alone still relies on its one disk. |

**Cost.** With the meta range down and every other node silent, the answer takes 1.5 s where it took 0.5.

**Tests.** `TestPinReleasedAsAReadersHasAnEntry`, `TestAuditEntryGoesToTheOnlyOtherNodeThatIsUp`, `TestAuditEntryGoesToANodeThatReturnsLater` and `TestChangeIsNotAcknowledgedWhileItsEntryIsOnItsWay`. `TestAuditEntryIsLostWithTheOnlyDiskThatHasIt` shows the limit for a node that is alone.

**Independent check.** On five processes, with two of the meta range's nodes killed, a node made two splits and was then killed and wiped. Both entries were in the log once the meta range was back.
