package etcdapi

import (
	"io"
	"net"
)

// noneServed is a GOAWAY that names no stream. gRPC then sends the connection's calls elsewhere, so none of them may ever have an effect here.
const noneServed = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00"

// TurnAway tells a client that none of its calls has been served, or will be. It takes the remote address of a result of Accepted.
func TurnAway(client net.Addr) { client.(acceptedAddr).conn.insert(noneServed) }

// TurnAwayIdle is TurnAway for a connection on which AwaitCall has returned.
func TurnAwayIdle(conn io.Writer) {
	_, _ = io.WriteString(conn, noneServed) // a client that has gone need not know
}
