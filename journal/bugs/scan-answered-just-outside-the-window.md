# A scan half a second outside the window was answered

**Found by** a run of the long tests: `TestDiskLevelsOff` failed once, for two replicas, on a busy machine. The rows were right.

**Cause.** It was not the load. A scan near the window's edge takes a pin. The meta range granted any pin at or above the horizon, which moves once a second and so trails the window. The scan's own pin then made its read legal.

**Fix.** A scan's pin must start inside the window as status shows it, or under another pin. Other pins still go by the horizon, since someone who pins or rewinds at the last moment should get whatever is left.
Taking the pin only inside the window, in the client, would have missed released clients, and the pin that a scan takes after waiting a second.

**Tests.** `TestScanJustOutsideTheWindowIsRefused` and `TestScanCannotPinATimeThatHasLeftTheWindow`.
