//go:build clients

package clients

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// counters adds to a key in each of several ranges, and wants each add to count once.
type counters struct {
	call   caller
	rounds int
}

var counterKeys = [][]byte{[]byte("b"), []byte("c"), []byte("d"), []byte("e"), []byte("f"), []byte("g")}

func (c *counters) round(t *testing.T) {
	t.Helper()
	c.rounds++
	for _, key := range counterKeys {
		if got := c.call("add " + string(key)); got != fmt.Sprint(c.rounds) {
			t.Fatalf("add %d to %s gave %s", c.rounds, key, got)
		}
	}
}

// findsLeaders gives a client one node of a secure cluster. It must come to use another, and then outlast that one's death.
func (l language) findsLeaders(t *testing.T) {
	options := devcluster.Options{SplitKeys: counterKeys}
	ca := devtest.Secure(t, &options)
	c := devtest.Start(t, options)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: options.Admin.TLS}}
	defer web.CloseIdleConnections()
	used := func(node int) bool {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.Endpoints()[node]+"/metrics", nil)
		check(t, err)
		r.Header.Set("Authorization", "Bearer "+options.Admin.Token)
		answer, err := web.Do(r)
		check(t, err)
		defer answer.Body.Close()
		metrics, err := io.ReadAll(answer.Body)
		check(t, err)
		return answer.StatusCode == http.StatusOK && !strings.Contains(string(metrics), "\nebb_http_shortcut_total 0\n")
	}
	adds := counters{call: l.openWith(t, "EBB_URLS=https://"+c.Endpoints()[0], "EBB_CA="+ca, "EBB_TOKEN="+options.Admin.Token)}
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); {
		adds.round(t)
		if other := 1 + adds.rounds%2; used(other) {
			c.Kill(other)
			adds.round(t)
			adds.round(t)
			return
		}
	}
	t.Error("the client has kept to its endpoint")
}

// leadersOutOfReach puts a client behind a balancer. The nodes' addresses lead nowhere, or to silence, or to another cluster.
func (l language) leadersOutOfReach(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer silent.Close()
	var probes, strays atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Ebb-Cluster", "00000000000000ff"); r.URL.Path == "/healthz" {
			probes.Add(1)
		} else {
			strays.Add(1)
		}
	}))
	defer other.Close()
	closed := httptest.NewServer(nil)
	closed.Close()
	c := devtest.Start(t, devcluster.Options{SplitKeys: counterKeys})
	var turn atomic.Int64
	addresses := []string{other.Listener.Addr().String(), silent.Addr().String(), closed.Listener.Addr().String()}
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: c.Endpoints()[turn.Add(1)%int64(len(c.Endpoints()))]})
		},
		ModifyResponse: func(r *http.Response) error {
			if _, bounds, found := strings.Cut(r.Header.Get("Ebb-Route"), ","); found {
				r.Header.Set("Ebb-Route", addresses[int(bounds[1])%len(addresses)]+","+bounds)
			}
			return nil
		},
	})
	defer balancer.Close()
	adds := counters{call: l.open(t, balancer.Listener.Addr().String())}
	for after := 0; after < 20 && adds.rounds < 1000; after += int(min(probes.Load(), 1)) {
		adds.round(t)
		turn.Add(1) // so that each key meets every node
	}
	if probes.Load() == 0 || strays.Load() > 0 {
		t.Errorf("the other cluster was probed %d times, and was sent %d calls", probes.Load(), strays.Load())
	}
}
