package console

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// slowStatus is a cluster that answers everything at once, but its status only when release is closed.
type slowStatus struct{ asked, release chan struct{} }

func (n slowStatus) Send(_ string, req *pb.Request, done func(*pb.Response)) {
	go func() {
		resp := &pb.Response{Clock: 1, Result: &pb.Response_Job{Job: &pb.Job{Id: 1, Phase: pb.Job_CANCELLED}}}
		if req.GetLookup() != nil {
			resp.Result = &pb.Response_Lookup{Lookup: &pb.LookupResult{Cluster: 1}}
		}
		if req.GetGetStatus() != nil {
			n.asked <- struct{}{}
			<-n.release
			resp.Result = &pb.Response_Status{Status: new(pb.Status)}
		}
		done(resp)
	}()
}

func TestSlowPagesArriveInPartsAndDoNotHoldUpCancelling(t *testing.T) {
	network := slowStatus{make(chan struct{}, maxVisits+1), make(chan struct{})}
	mux := http.NewServeMux()
	for _, route := range Routes(func(*http.Request) Login {
		return Login{DB: client.Over(sched.Real, network, client.Options{})}
	}) {
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	visit := func(method, path string) io.Reader {
		req, _ := http.NewRequestWithContext(t.Context(), method, server.URL+Path+path, nil)
		resp, err := server.Client().Do(req)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { resp.Body.Close() })
		return resp.Body
	}
	readUntil := func(page io.Reader, want string) {
		t.Helper()
		for lines := bufio.NewScanner(page); lines.Scan(); {
			if strings.Contains(lines.Text(), want) {
				return
			}
		}
		t.Errorf("the page lacks %q", want)
	}

	var slow []io.Reader
	for range maxVisits {
		slow = append(slow, visit(http.MethodGet, "health")) // returns once the top of the page has come
		<-network.asked
	}
	readUntil(visit(http.MethodGet, "health"), "too many pages")
	readUntil(visit(http.MethodPost, "rewinds/1/cancel"), "It changed nothing.")
	close(network.release)
	for _, page := range slow {
		readUntil(page, "Healthy.")
	}
	readUntil(visit(http.MethodGet, "health"), "Healthy.")
}

func TestAnUnavailableClusterLeadsToHealth(t *testing.T) {
	v := new(visit)
	if err := v.add("failure", v.explain(&client.Error{Kind: client.ErrUnavailable, Message: "dial tcp"})); err != nil {
		t.Fatal(err)
	}
	shown, folded, _ := strings.Cut(v.ready.String(), "<details>")
	if !strings.Contains(shown, Path+"health") || !strings.Contains(folded, "dial tcp") {
		t.Errorf("the page has %s", &v.ready)
	}
}
