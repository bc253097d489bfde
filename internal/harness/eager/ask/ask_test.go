//go:build integration

package ask

import (
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/eager"
)

// A cluster names a counter by its segments up to the first with a digit, which may lie inside the Prefix.
func TestRefusalForACounterIsJudgedUnderAnyPrefix(t *testing.T) {
	c, err := client.Open(client.Options{Endpoints: devtest.Start(t, devcluster.Options{Nodes: 1}).Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, prefix := range []string{"", "run/", "run/7/"} {
		const key = "k/1"
		model := eager.New([]string{key})
		plan := eager.Plan{Spans: []eager.Span{{Start: "k/", End: "k0"}}, Filter: eager.Filter{Tags: []string{"bad"}}, GuardsCounters: true}
		for _, tag := range []string{"first", "second", "bad"} { // too few after To for the model to demand the refusal
			at, err := c.WithTag(tag).Put(t.Context(), []byte(prefix+key), []byte(tag))
			if plan.To = int64(at) - 1; err == nil {
				err = model.Commit(&eager.Txn{At: int64(at), Tag: tag, Writes: []eager.Write{{Key: key, Value: tag}}})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		asker := Client{Client: c, Prefix: prefix}
		report, _, err := asker.Previewed(t.Context(), asker.Plan(plan, 0, ""))
		if err != nil || !report.Refused {
			t.Fatalf("under %q the preview is %+v: %v", prefix, report, err)
		}
		job, _ := model.Preview(plan)
		same := func(got, want eager.Version) bool { return got == want }
		if err := job.Verify(report, same); err != nil {
			t.Errorf("under %q: %v", prefix, err)
		}
		if report.Counters = [][]byte{[]byte("other/")}; job.Verify(report, same) == nil {
			t.Errorf("under %q a refusal for keys that do not change passes", prefix)
		}
	}
}
