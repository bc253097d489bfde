package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// onTime is a cluster that has only a clock.
type onTime struct{}

func (onTime) Send(_ string, req *pb.Request, done func(*pb.Response)) {
	resp := &pb.Response{Clock: time.Now().UnixMicro()}
	if req.GetLookup() != nil {
		resp.Result = &pb.Response_Lookup{Lookup: &pb.LookupResult{Cluster: 1}}
	}
	if req.GetGetClocks() != nil {
		resp.Result = &pb.Response_Clocks{Clocks: &pb.Clocks{Now: resp.Clock, Asked: 1, Nodes: []*pb.Clocks_Node{{Id: 1}}}}
	}
	go done(resp)
}

// The browser has left Tokyo, which only a page's script can report.
func TestNoAddressIsReadInTheZoneThatTheBrowserHasLeft(t *testing.T) {
	mux := http.NewServeMux()
	for _, route := range Routes(func(*http.Request) Login {
		return Login{DB: client.Over(sched.Real, onTime{}, client.Options{})}
	}) {
		mux.Handle(route.Pattern, route.Handler)
	}
	req := httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path+"data?at=2020-02-02+15:50", nil)
	req.Header.Set("Accept", "text/html")
	req.Header.Set("Cookie", zoneCookie+"=Asia/Tokyo")
	page := httptest.NewRecorder()
	mux.ServeHTTP(page, req)
	if to := page.Header().Get("Location"); to != "" || !strings.Contains(page.Body.String(), `id="zoneless"`) {
		t.Errorf("the page does not wait for its script, and sends the browser to %q", to)
	}
}
