package server

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// foreignNode belongs to cluster 2, which has no users.
type foreignNode struct {
	stubNode
	router *route.Router
}

func (n foreignNode) Router() *route.Router { return n.router }
func (foreignNode) Users() []*pb.User       { return []*pb.User{} }

func TestToAClientThatKnowsItsClusterAStrangerIsAnAbsentNode(t *testing.T) {
	ours := issue(t)
	web := httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	listener, router := must(net.Listen("tcp", "127.0.0.1:0")), route.New(route.Config{Runtime: sched.Real})
	router.Directory().SetCluster(2)
	sibling := openFront(listener, frontConfig{node: foreignNode{router: router}, certs: ours.certs, memory: 64 << 20, logger: slog.New(slog.DiscardHandler)})
	defer sibling.close()

	secure := transport.Config{TLS: ours.client, Token: "reader"}
	for name, test := range map[string]struct {
		config  transport.Config
		address string
	}{
		"another authority":  {secure, startFront(t, issue(t).certs).address},
		"the same authority": {secure, listener.Addr().String()},
		"no TLS":             {secure, startFront(t, nil).address},
		"TLS":                {transport.Config{}, startFront(t, ours.certs).address},
		"a web server":       {transport.Config{}, web.Listener.Addr().String()},
	} {
		// A new client asks its endpoints before it knows its cluster.
		for _, clusters := range [][]uint64{{1}, {0, 1}} {
			pool, answer := transport.NewPool(test.config), make(chan *pb.Error, 1)
			for _, cluster := range clusters {
				pool.Send(test.address, &pb.Request{Cluster: cluster, Op: &pb.Request_Now{Now: new(pb.Now)}}, func(resp *pb.Response) { answer <- resp.Error })
				if err := <-answer; (err.GetCode() == pb.Code_UNREACHABLE) != (cluster != 0) {
					t.Errorf("%s, naming cluster %d of %v: %v %v", name, cluster, clusters, err.GetCode(), err)
				}
			}
			pool.Close()
		}
	}
}
