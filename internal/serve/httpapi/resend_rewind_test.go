//go:build integration

package httpapi_test

import (
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestResentRewindIsFoundWhateverIsAlwaysLeftByNow(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	db, err := client.Open(client.Options{Endpoints: a.Endpoints()})
	check(t, err)
	defer db.Close()
	plans := map[string]string{
		"leaves":   `"spans":[{"all":true}],"leave":[{"prefix":"n/"}]`,
		"plain":    `"spans":[{"all":true}]`,
		"inside":   `"spans":[{"prefix":"n/"}]`,
		"filtered": `"spans":[{"prefix":"n/"}],"only_tags":["bad"],"not_counters":[{"all":true}]`,
	}
	ids := map[string]int{}
	send := func(name string) int {
		return decode[struct{ ID int }](t, a.want(a.do("POST", "/v1/rewinds", plans[name], "Idempotency-Key: "+name), http.StatusOK)).ID
	}
	for name, plan := range plans {
		good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"n/1","value":"good"}]}`), http.StatusOK)).At
		for _, key := range []string{"a", "n/1"} {
			a.want(a.do("POST", "/v1/txn", `{"tag":"bad","then":[{"put":"`+key+`","value":"bad"}]}`), http.StatusOK)
		}
		plans[name] = `{"to":"` + good + `",` + plan + `}`
		ids[name] = send(name)
	}
	resendAfter := func(add, remove [][]byte) {
		_, err := db.AlwaysLeave(t.Context(), add, remove)
		check(t, err)
		for name, id := range ids {
			if again := send(name); again != id {
				t.Errorf("%s was rewind %d, and is now %d", name, id, again)
			}
		}
	}
	counters := [][]byte{[]byte("n/")}
	resendAfter(counters, nil)
	for _, name := range []string{"inside", "filtered"} {
		a.want(a.do("POST", "/v1/rewinds", plans[name], "Idempotency-Key: new"), http.StatusBadRequest)
	}
	resendAfter(nil, counters)
}

func TestResentUndoIsFoundWhateverItsRewindLeft(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	db, err := client.Open(client.Options{Endpoints: a.Endpoints()})
	check(t, err)
	defer db.Close()
	_, err = db.AlwaysLeave(t.Context(), [][]byte{[]byte("n/")}, nil)
	check(t, err)
	for _, filter := range []client.Filter{{}, {Tags: []string{"bad"}}} {
		to, err := db.Put(t.Context(), []byte("a"), []byte("good"))
		check(t, err)
		a.want(a.do("POST", "/v1/txn", `{"tag":"bad","then":[{"put":"a","value":"bad"}]}`), http.StatusOK)
		r, err := db.Rewind(t.Context(), client.RewindPlan{Spans: []client.Span{client.All()}, To: to, Filter: filter, Leave: []client.Span{client.Prefix([]byte("outbox/"))}})
		check(t, err)
		undo := client.RewindPlan{Undo: r.ID, Token: to.String()}
		first, err := db.Rewind(t.Context(), undo)
		check(t, err)
		if again, err := db.Rewind(t.Context(), undo); err != nil || again.ID != first.ID {
			t.Errorf("the undo was rewind %d, and is now %d: %v", first.ID, again.ID, err)
		}
	}
}
