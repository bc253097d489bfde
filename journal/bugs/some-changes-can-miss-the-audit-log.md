# Some changes can miss the audit log (open)

**Found by** a review of the promises.

**How it shows.** A program that speaks Ebb's protocol releases a person's pin named `scan/mine` as a scan would release its own. The log counts the request, and has no entry for it.
The entries of [eight actions](../../docs/audit.md#how-far-to-rely-on-it) can also be lost with the disks that hold them. In the simulator, an operator trusts the only node of three that is up. That node is then lost, the others return, and the log has no entry for it.

**Cause.** Scans take their pins from the client, so [a node cannot tell them from a program that passes for one](pin-escapes-the-audit-log.md). The eight must work while the meta range is down, so their entries cannot commit with them.

**Fix for pins.** Only a name of the form that readers make up, with 16 hexadecimal digits, counts as a reader's, and people may not add such a pin. A mark on the pin would have needed a read before each request could be classed.

**Cost.** `ebb pin add` refuses those names.

**A slip.** A program that speaks Ebb's protocol could still [add a lasting pin under a reader's name](persons-pin-passed-for-a-readers.md).

**Why the rest is open.** An entry cannot be on a majority of the meta range's disks while that range is down. A node that is alone could only refuse the action, which may be what ends the outage.

**Tests.** `TestPinReleasedAsAReadersHasAnEntry`. `TestAuditEntryIsLostWithTheOnlyDiskThatHasIt` is expected to fail.
