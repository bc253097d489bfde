package meta_test

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

// undated dates every get two seconds into 1970.
type undated struct{ *metatest.Range }

func (r undated) Meta(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, err := r.Range.Meta(ctx, req)
	if get := resp.GetGet(); get != nil {
		get.At = 2e6
	}
	return resp, err
}

func TestWindowThatBeganIn1970CatchesUp(t *testing.T) {
	r, ctx := new(metatest.Range), t.Context()
	must(t, meta.New(sched.Real, undated{r}).Seed(ctx, 1, nil, &pb.Settings{Retention: time.Hour.Microseconds()}, 3))
	db := meta.New(sched.Real, r)
	r.Jump(48 * time.Hour) // which no leader has counted, so it must erase nothing
	must(t, db.Advance(ctx, time.Second))
	p := snapshot(t, db).Policy
	if before := time.Duration(p.Began-p.Horizon) * time.Microsecond; before > time.Hour || before < time.Hour-5*time.Second {
		t.Errorf("the horizon is %v before the cluster began, and the retention is an hour", before)
	}
	if paced, err := db.Paced(ctx); err != nil || paced < p.Began || paced > p.Began+5e6 {
		t.Errorf("paced time is %d (%v), and the cluster began at %d", paced, err, p.Began)
	}
}
