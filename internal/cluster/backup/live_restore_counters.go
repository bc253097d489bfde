package backup

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// checkCounters refuses to start a restore that names a counter, or would leave one too low, or for which nobody has said which keys those are.
func (j *Jobs) checkCounters(ctx context.Context, req *pb.RecordRestore) error {
	stored, err := j.cfg.Meta.AlwaysLeave(ctx)
	settings := stored.Settings
	switch {
	case err != nil:
		return err
	case (&pb.Policy{Settings: settings}).Allows(pb.GateCounters) && !keys.CountersAnswered(settings):
		return keys.ErrCountersUndeclared
	case keys.Meet(keys.CountersOf(settings).Spans(), req.Spans):
		return pb.Errorf(pb.Code_REFUSED, "some of these keys are counters, which a restore must leave: name them with --leave")
	}
	return j.compareNumbers(ctx, req.Restore, keys.Subtract(keys.LeftBySettings(settings, false), req.Spans))
}

// compareNumbers refuses a restore if its backup has a higher number than the cluster in some spans.
func (j *Jobs) compareNumbers(ctx context.Context, r *pb.LiveRestore, spans []*pb.Span) error {
	if len(spans) == 0 {
		return nil
	}
	found, err := j.Find(ctx, &pb.FindBackup{Url: r.Url, Spans: spans, At: r.At})
	for err == nil && len(spans) > 0 {
		files := slices.DeleteFunc(slices.Clone(found.Files), func(f *pb.BackupFile) bool { return len(keys.Overlapping(spans, f.Span)) == 0 })
		var page *pb.BackupRows
		if page, err = j.Read(ctx, &pb.ReadBackup{Url: r.Url, At: found.At, Files: files, Spans: spans}); err == nil {
			spans, err = keys.Subtract(spans, []*pb.Span{{End: page.Resume}}), j.compareRows(ctx, page.Rows)
		}
	}
	return err
}

func (j *Jobs) compareRows(ctx context.Context, packed []byte) error {
	var names [][]byte
	var numbers []int64
	for row, err := range rows.All(packed) {
		if err != nil {
			return err
		}
		if n, ok := keys.Number(true, row.Value); ok {
			names, numbers = append(names, row.Key), append(numbers, n)
		}
	}
	const keysPerGet = 1000
	for some := range slices.Chunk(names, keysPerGet) {
		held, err := j.cfg.Router.Get(ctx, some, 0)
		if err != nil {
			return err
		}
		for i, v := range held.Versions {
			if now, ok := keys.Number(v.Exists, v.Value); ok && now < numbers[i] {
				return pb.Errorf(pb.Code_REFUSED, "it leaves numbers that have fallen since the backup, and would then be issued twice (%.80q from %d to %d): "+
					"raise them with `ebb add`, or restore with the `ebb` of the nodes' release, which has --raise-counters", some[i], numbers[i], now)
			}
		}
		numbers = numbers[len(some):]
	}
	return nil
}
