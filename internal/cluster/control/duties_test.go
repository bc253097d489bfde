package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestHistoryExpiresUnderShortLivedMetaLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		if err := r.db.Configure(t.Context(), &pb.Configure{Settings: &pb.Settings{Retention: time.Second.Microseconds()}}); err != nil {
			t.Fatal(err)
		}
		horizon := func() time.Duration {
			records, err := r.db.Snapshot(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return time.Duration(records.Policy.Horizon) * time.Microsecond
		}
		const terms, term = 5, 300 * time.Millisecond
		before := horizon()
		for range terms {
			r.report(report(1, true))
			time.Sleep(term)
			r.term.Add(1)
		}
		if moved := horizon() - before; moved < terms*term/3 {
			t.Fatalf("the horizon moved %v in %d terms of %v", moved, terms, term)
		}
	})
}
