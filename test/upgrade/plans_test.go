//go:build integration

package upgrade

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// post returns a member of a node's answer, which must be a success.
func (s *site) post(node int, path, key, body, member string) string {
	t := s.t
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+s.Endpoints()[node]+"/v1/"+path, strings.NewReader(body))
	check(t, err)
	if req.Header.Set("Content-Type", "application/json"); key != "" {
		req.Header.Set("Idempotency-Key", key)
	}
	resp, err := http.DefaultClient.Do(req)
	check(t, err)
	defer resp.Body.Close()
	var answer map[string]json.RawMessage
	if check(t, json.NewDecoder(resp.Body).Decode(&answer)); resp.StatusCode != http.StatusOK {
		t.Errorf("node %d answers %s with %s", node, body, answer["error"])
	}
	return string(answer[member])
}

func TestAPlanMeansTheSameToNodesOfBothReleases(t *testing.T) {
	const next, old = 0, 1
	s := startRelease(t, release5, nodes)
	s.old.run("settings", "--always-leave", "counter/")
	s.restartWith(s.next, next)
	s.next.awaitHealth(pb.Version5)

	for i, order := range [][2]int{{old, next}, {next, old}} {
		sendTwice := func(key, plan string) {
			key = fmt.Sprint(key, i)
			if first, again := s.post(order[0], "rewinds", key, plan, "id"), s.post(order[1], "rewinds", key, plan, "id"); first != again {
				t.Errorf("%s is rewind %q, and then %q", plan, first, again)
			}
		}
		plain := fmt.Sprintf(`"spans":[{"all":true}],"to":%q`, s.old.run("now"))
		s.old.run("txn", "add", "counter/invoice", "1", "put", "invoice/1", "wrong")
		sendTwice("previewed", s.post(next, "previews", "", "{"+plain+"}", "plan"))
		s.old.want("counter/invoice", "scan", "--all", "--keys-only")
		s.old.run("put", "invoice/1", "wrong again")
		sendTwice("bare", "{"+plain+"}")
		sendTwice("undo", `{"undo":`+s.post(next, "rewinds", fmt.Sprint("bare", i), "{"+plain+"}", "id")+"}")
		s.old.run("put", "invoice/1", "wrong once more")
		sendTwice("ignoring", `{"ignore_always_leave":true,`+plain+"}")
	}

	// A resend finds its rewind whatever the settings leave by then.
	to := s.old.run("now")
	s.old.run("txn", "add", "counter/invoice", "1", "put", "invoice/1", "wrong")
	all := fmt.Sprintf(`{"spans":[{"all":true}],"to":%q}`, to)
	first := s.post(next, "rewinds", "all", all, "id")
	at, err := strconv.ParseInt(to, 10, 64)
	check(t, err)
	resend := func() {
		for _, node := range []int{old, next} {
			db, err := client.Open(client.Options{Endpoints: s.Endpoints()[node : node+1]})
			check(t, err)
			r, err := db.Rewind(t.Context(), client.RewindPlan{Spans: []client.Span{client.All()}, To: client.Timestamp(at), Token: fmt.Sprintf("%x", sha256.Sum256([]byte("all")))})
			db.Close()
			if again := s.post(node, "rewinds", "all", all, "id"); again != first || fmt.Sprint(r.ID) != first {
				t.Errorf("at node %d, rewind %s is %q over HTTP, and %d in Go: %v", node, first, again, r.ID, err)
			}
		}
	}
	resend()
	s.old.run("settings", "--stop-leaving", "counter/")
	resend()
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("settings", "--counters", "counter/")
	resend()
}
