//go:build integration

package upgrade

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestProgramThatIsRebuiltFirstStartsNoRewindThatItCouldNotResend(t *testing.T) {
	s := startRelease(t, release4, nodes)
	s.old.run("settings", "--always-leave", "counter/")
	db, err := client.Open(client.Options{Endpoints: s.Endpoints(), Timeout: time.Minute})
	check(t, err)
	defer db.Close()
	to, err := db.Put(t.Context(), []byte("invoice/1"), []byte("right"))
	check(t, err)
	s.old.run("txn", "add", "counter/invoice", "1", "put", "invoice/1", "wrong")

	plan := client.RewindPlan{Spans: []client.Span{client.All()}, To: to, Token: "incident"}
	if r, err := db.Rewind(t.Context(), plan); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "upgrade the nodes") {
		t.Fatalf("a plan that relies on the settings gave rewind %d, and %v", r.ID, err)
	}
	s.old.want("wrong", "get", "invoice/1")

	plan.Leave = []client.Span{client.Prefix([]byte("counter/"))}
	first, err := db.Rewind(t.Context(), plan)
	check(t, err)
	s.old.run("settings", "--stop-leaving", "counter/")
	if again, err := db.Rewind(t.Context(), plan); err != nil || again.ID != first.ID {
		t.Errorf("the resend of rewind %d gave %d, and %v", first.ID, again.ID, err)
	}
	s.old.want("right", "get", "invoice/1")
	s.old.want("1", "get", "counter/invoice")
}
