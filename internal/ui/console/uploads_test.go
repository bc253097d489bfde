package console

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// stalled is a body that says when it is first read, and sends nothing until the test ends.
type stalled struct {
	t    *testing.T
	read chan struct{}
}

func (s stalled) Read([]byte) (int, error) {
	close(s.read)
	<-s.t.Context().Done()
	return 0, io.ErrUnexpectedEOF
}

func TestStalledUploadsKeepNobodyElseOut(t *testing.T) {
	mux := http.NewServeMux()
	for _, route := range Routes(func(r *http.Request) Login {
		user := r.Header.Get("User")
		return Login{DB: client.Over(sched.Real, onTime{}, client.Options{Endpoints: []string{"node:1"}}), User: user, NoRepairs: user == "guest"}
	}) {
		mux.Handle(route.Pattern, route.Handler)
	}
	isRead := func(user string) bool {
		body, answered := stalled{t, make(chan struct{})}, make(chan struct{})
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, strings.TrimPrefix(uploadRoute, "POST "), body)
		r.Header = http.Header{"User": {user}, "Content-Type": {"multipart/form-data; boundary=B"}}
		go func() {
			defer close(answered)
			mux.ServeHTTP(httptest.NewRecorder(), r)
		}()
		select {
		case <-body.read:
			return true
		case <-answered:
			return false
		}
	}
	if isRead("guest") {
		t.Error("the file of a user with no rights is read")
	}
	for range maxVisits {
		isRead("ada")
	}
	if !isRead("bob") {
		t.Error("one user's uploads keep another out")
	}
}
