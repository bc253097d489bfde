package gateway

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The node answers each greeting at once. Without logins, callers have the same empty token as the gateway.
func TestBusyGatewayRefusesItsOwnHeartbeat(t *testing.T) {
	besideAFloodOf := func(token string) (verdict error) {
		withGateway(t, uint32(pb.GateGateway), func(g *Gateway, n *oneNode) {
			for refusal(g, get(token)) == nil {
			}
			n.process.Sleep(10 * time.Second)
			if e := refusal(g, get("another")); e != nil {
				verdict = e
			}
		})
		return verdict
	}
	if err := besideAFloodOf("a user"); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "out of touch", besideAFloodOf(""))
}
