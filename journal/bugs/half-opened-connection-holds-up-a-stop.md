# A half-opened HTTP/2 connection held up a node's stop for two minutes

**Found by** an independent model's test of the operator's tools.

**How it showed.** A caller sent HTTP/2's preface and fell silent. After SIGTERM the node lived for 119 s with its port closed, which is past the unit's SIGKILL, so no clean stop was recorded.

**Cause.** The port's deadline ends when it hands a connection to gRPC, whose own default for the handshake is 120 s. Both of gRPC's ways to stop wait for handshakes.

**Fix.** gRPC gets the port's 10 s.

**Test.** `TestAHalfOpenedConnectionHoldsNoStopUp`.
