//go:build clients

package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// faults is the one set of cases for every client. Each has a cluster of its own.
var faults = map[string]func(*testing.T, *faulty){
	"answer is cut short":   answerIsCutShort,
	"connection dies":       connectionDies,
	"idle connection dies":  idleConnectionDies,
	"feed is cut short":     feedIsCutShort,
	"feed falls silent":     feedFallsSilent,
	"requests are repeated": requestsAreRepeated,
	"release arrives late":  releaseArrivesLate,
	"change is resent":      changeIsResent,
}

// faulty is a client that reaches its cluster through a relay.
type faulty struct {
	caller
	*relay
}

func newFaulty(t *testing.T, open opener) *faulty {
	r := newRelay(t, devtest.Start(t, devcluster.Options{Nodes: 1}).Endpoints()[0])
	return &faulty{open(t, r.address), r}
}

func TestGo(t *testing.T) { runFaults(t, openGo) }

func runFaults(t *testing.T, open opener) {
	for name, test := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFaulty(t, open))
		})
	}
}

// answer has the members of the HTTP API's answers that the cases look at.
type answer struct {
	Exists bool
	At     client.Timestamp
	Items  []item
}

type item struct{ Name string }

// direct makes a request that does not go through the relay.
func (f *faulty) direct(t *testing.T, method, path, body string) (a answer) {
	request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+f.node+"/v1/"+path, strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return a
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&a); err != nil || response.StatusCode != http.StatusOK {
		t.Error(path, response.Status, err)
	}
	return a
}

func (f *faulty) exists(t *testing.T, key string) bool {
	return f.direct(t, http.MethodGet, "get?key="+key, "").Exists
}

func (f *faulty) put(t *testing.T, key string) client.Timestamp {
	at := f.direct(t, http.MethodPost, "txn", fmt.Sprintf(`{"then":[{"put":%q,"value":""}]}`, key)).At
	if at == 0 {
		t.FailNow()
	}
	return at
}

func answerIsCutShort(t *testing.T, f *faulty) {
	cut := f.cutOnce(func([]byte) bool { return f.exists(t, "n") })
	if f.want(t, 1, "add n"); !cut.Load() {
		t.Error("no answer was cut")
	}
	f.want(t, 2, "add n")
}

func connectionDies(t *testing.T, f *faulty) {
	f.want(t, 1, "add n")
	f.forget()
	f.want(t, 2, "add n")
}

// A listing may rightly take all of its call's time, so it has only one try to spend.
func idleConnectionDies(t *testing.T, f *faulty) {
	const idle = 1100 * time.Millisecond // any time over a second will do
	f.want(t, 1, "add n")
	f.forget()
	time.Sleep(idle)
	f.want(t, 1, "scan n")
}

func requestsAreRepeated(t *testing.T, f *faulty) {
	f.want(t, 1, "add n")
	f.repeat(t)
	f.want(t, 2, "add n")
}

// listed counts the items of a listing.
func (f *faulty) listed(t *testing.T, path string) int {
	return len(f.direct(t, http.MethodGet, path, "").Items)
}

func releaseArrivesLate(t *testing.T, f *faulty) {
	kinds := []string{"freezes", "pins", "feeds"}
	hold := func() {
		for _, kind := range kinds {
			f.direct(t, http.MethodPost, kind, `{"name":"incident","spans":[{"prefix":"incident"}]}`)
		}
	}
	hold()
	f.want(t, "done", "release incident")
	hold()
	f.repeat(t)
	for _, kind := range kinds {
		if !slices.Contains(f.direct(t, http.MethodGet, kind, "").Items, item{"incident"}) {
			t.Errorf("a copy of the first release has ended the second of the %s", kind)
		}
	}
}

func changeIsResent(t *testing.T, f *faulty) {
	for i, action := range []string{"freeze", "pin", "feed"} {
		entries := "audit?action=" + action + "+add"
		cut := f.cutOnce(func([]byte) bool { return f.listed(t, entries) > i })
		if f.want(t, "done", "hold", action); !cut.Load() || f.listed(t, entries) != i+1 {
			t.Fatalf("%d calls to add a %s left %d entries in the audit log; an answer was cut: %v", i+1, action, f.listed(t, entries), cut.Load())
		}
	}
}

// twoClusters wants a client to refuse endpoints in different clusters, and not to spread its writes over both.
// The one with fewer endpoints is also slower to answer.
func (l language) twoClusters(t *testing.T) {
	var addresses []string
	for range 2 {
		addresses = append(addresses, devtest.Start(t, devcluster.Options{Nodes: 1}).Endpoints()...)
	}
	far := newRelay(t, addresses[0])
	far.cutOnce(func([]byte) bool {
		time.Sleep(300 * time.Millisecond)
		return false
	})
	addresses = []string{far.address, addresses[1], newRelay(t, addresses[1]).address}
	if got := l.open(t, strings.Join(addresses, ",http://"))("add n"); !strings.Contains(got, "different clusters") {
		t.Errorf("an add gave %s", got)
	}
}

// followFeed wants a feed to list every write of the next few seconds. It calls begun once the feed has carried the first.
func (f *faulty) followFeed(t *testing.T, begun func() (cut bool)) {
	first := f.put(t, "invoice/first")
	until, carried := first.Add(5*time.Second), make(chan struct{}, 1)
	f.cuts.Store(new(func(piece []byte) bool {
		if !bytes.Contains(piece, []byte("/first")) || f.cuts.Swap(nil) == nil {
			return false
		}
		carried <- struct{}{}
		return begun()
	}))
	want, writes := f.begin(t, "feed invoice/", int64(first-1), int64(until)), 1
	for ; f.put(t, fmt.Sprint("invoice/", writes)) <= until; writes++ {
		time.Sleep(50 * time.Millisecond)
	}
	if want(writes); len(carried) == 0 {
		t.Error("the feed did not pass through the relay")
	}
}

func feedIsCutShort(t *testing.T, f *faulty) { f.followFeed(t, func() bool { return true }) }

func feedFallsSilent(t *testing.T, f *faulty) {
	f.followFeed(t, func() bool {
		f.forget()
		return false
	})
}

// feedMeetsDeadConnections has two connections in a row die just as they are about to carry a feed's first event.
func (l language) feedMeetsDeadConnections(t *testing.T) {
	f := newFaulty(t, l.open)
	at := f.put(t, "invoice/first")
	var died atomic.Int32
	f.cuts.Store(new(func(piece []byte) bool {
		if bytes.Contains(piece, []byte("/first")) && died.Add(1) <= 2 {
			f.forget()
		}
		return false
	}))
	f.want(t, 1, "feed invoice/", int64(at-1), int64(at))
}

// behindNginx ends a feed's connection between two lines, as a node's death does. nginx speaks HTTP/1.0 to the node,
// where that is a response's normal end, and tells the client so.
func (l language) behindNginx(t *testing.T) {
	f := newFaulty(t, func(t *testing.T, address string) caller { return l.open(t, startNginx(t, address)) })
	f.followFeed(t, func() bool {
		f.cutOnce(func([]byte) bool {
			f.each((*link).close)
			return true
		})
		return false
	})
}

// startNginx returns the address of a plain proxy to another.
func startNginx(t *testing.T, upstream string) string {
	listener, err := net.Listen("tcp", "127.0.0.2:0") // where no outgoing connection takes the port before nginx does
	check(t, err)
	check(t, listener.Close())
	dir := t.TempDir()
	config := fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
		http {
			access_log off;
			client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
			server { listen %v; location / { proxy_pass http://%s; } }
		}`, listener.Addr(), upstream)
	check(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	cmd := command(t, dir, "nginx", "-e", "stderr", "-p", dir, "-c", "nginx.conf")
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	return listener.Addr().String()
}
