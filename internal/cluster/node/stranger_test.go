package node_test

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The client has neither TLS nor Options.Cluster. Two of its endpoints are down, and the third has passed to another cluster.
func TestNewClientUsesTheOnlyClusterThatAnswers(t *testing.T) {
	inLab(t, func(l *lab) {
		ours, _ := l.cluster(3, client.Settings{})
		theirs, c := l.cluster(1, client.Settings{})
		l.stop(ours...)
		var verdict error
		if _, err := l.client(ours[0], ours[1], theirs[0]).Put(ctx, []byte("k"), []byte("v")); err == nil {
			l.expect(c, "k", "v")
			verdict = fmt.Errorf("the write went to %s, of the other cluster", theirs[0].address)
		}
		knownbug.Shows(t, "of the other cluster", verdict)
	})
}
