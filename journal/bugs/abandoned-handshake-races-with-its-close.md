# An abandoned handshake raced with its own close

**Found by** the black-box test with `--secure`, on nodes built with the race detector. It made one report, and no node crashed.

**Cause.** When a handshake's context ends, `crypto/tls` closes the connection from another goroutine, and does not wait for that. We meanwhile put the bare socket back in place of the wrapper that keeps a handshake
[in lockstep](../wrong-mtu.md). An interface is two words, so the closer could have called the wrapper's method on the socket. A node that dials a slow neighbour makes two handshakes and abandons one, so this is an everyday path under load.

**Fix.** A handshake that fails leaves the connection as it is.

**Tests.** `TestAbandonedHandshakeClosesItsConnection` fails under the race detector without the fix.
