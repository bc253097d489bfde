package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// thousandNodes has three zones, with 40 nodes down in the last and a full disk on node 7.
func thousandNodes() client.Status {
	s := client.Status{Ranges: 80_000, UnderReplicated: 9_600, Policy: client.Policy{Settings: client.Settings{Retention: 24 * time.Hour}}}
	for i := range 1000 {
		n := client.NodeStatus{
			Node: client.Node{ID: uint32(i + 1), Address: fmt.Sprintf("10.0.%d.%d:7100", i/250, i%250), Zone: fmt.Sprintf("eu-%d", i%3+1)},
			Live: i%3 != 2 || i < 600 || i >= 720, Replicas: 240, Leaders: 80, Load: 1000 + i, DiskBytes: 120 << 30, DiskFree: 300 << 30, Version: "1.0.0",
		}
		if !n.Live {
			s.Problems = append(s.Problems, client.Problem{Kind: "node_down", Node: n.ID, Message: fmt.Sprintf("node %d is down", n.ID)})
		}
		s.Nodes = append(s.Nodes, n)
	}
	s.Problems = append(s.Problems, client.Problem{Kind: "disk_full", Node: 7, Message: "node 7 has a full disk"})
	return s
}

func healthPage(t *testing.T, h *health) string {
	answer := httptest.NewRecorder()
	v := &visit{Page: page{Name: "health", Tab: "health"}, w: answer, r: httptest.NewRequest(http.MethodGet, Path+"health", nil), zone: time.UTC}
	v.finish(v.add("status", h))
	if answer.Code != http.StatusOK {
		t.Fatal(answer.Body)
	}
	return answer.Body.String()
}

func TestHealthOfAThousandNodesStaysShort(t *testing.T) {
	h := healthOf(thousandNodes(), "")
	if h.Zones[0].Name != "eu-3" || h.Listed[0].Live || len(h.Kinds[0].First)+len(h.Kinds[0].Rest) != 40 {
		t.Errorf("the trouble is not first: zone %s, node %d, problems %v", h.Zones[0].Name, h.Listed[0].ID, h.Kinds[0])
	}
	shown := healthPage(t, h)
	if rows := strings.Count(shown, "<tr>"); rows > 25 {
		t.Errorf("%d rows", rows)
	}
	for _, want := range []string{"960 <small>of 1,000", "37 more", "node 7 has a full disk", "Node 1000: up"} {
		if !strings.Contains(shown, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	for search, want := range map[string]uint32{"12": 12, "10.0.3.249:": 1000, "eu-1": 7} {
		if got := healthOf(thousandNodes(), search).Listed[0].ID; got != want {
			t.Errorf("searching for %s: node %d comes first", search, got)
		}
	}
}
