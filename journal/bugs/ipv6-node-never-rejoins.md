# A node at an IPv6 address never rejoined its IPv4 neighbours

**Found by** an independent model's reading of the documents, and then shown on real processes.

**How it showed.** One node of three was restarted on `[::1]`. It ran, said nothing of use, and never rejoined.

**Cause.** A node dials from the address that it listens on, whatever the peer's family, and Go then finds no suitable address. Its neighbours could not dial it either.

**Fix.** When the families differ, the kernel picks the source.

**Test.** `TestSourceOfAnotherFamilyDoesNotStopADial`.
