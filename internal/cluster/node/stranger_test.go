package node_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
)

// Two of a client's endpoints are down, and the third has passed to another cluster. Without TLS, only the cluster's id can tell it so.
func TestClusterIDKeepsANewClientFromAnotherCluster(t *testing.T) {
	inLab(t, func(l *lab) {
		ours, c := l.cluster(3, client.Settings{})
		id, err := c.ClusterID(ctx)
		l.must(err)
		theirs, c := l.cluster(1, client.Settings{}, "k")
		l.stop(ours...)
		options := client.Options{Endpoints: addresses([]*machine{ours[0], ours[1], theirs[0]}), Cluster: id}
		_, err = client.Over(l.driver, l.network.Attach("with an id", l.driver), options).Put(ctx, []byte("k"), []byte("v"))
		l.refused(err, client.ErrUnavailable)
		l.expect(c, "k", "k")

		// This is outside the promises.
		l.put(l.client(ours[0], ours[1], theirs[0]), "k", "v")
		l.expect(c, "k", "v")
	})
}
