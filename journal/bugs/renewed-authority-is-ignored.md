# A renewed authority's certificate had no effect until a restart

**Found by** an independent model's test of the operator's tools, with an authority of its own.

**How it showed.** Status said to renew a certificate, and all of `node/` was replaced. The warning stayed. After the old date a restarted node could not rejoin, and called the sound nodes down.

**Cause.** A node read `ca.crt` once, and everything else in that folder every few seconds.

**Fix.** It reads them all together, and takes them only if they fit each other. Each new connection, in or out, uses the latest. Go's TLS has no hook for a dialler's authorities
short of turning its checks off and doing them again, so the pool asks for them before each handshake.

**Tests.** `TestAnAuthorityIsReplacedWithoutARestart`, and on real processes `TestRunningNodeDialsPeersOfARenewedAuthority`.
