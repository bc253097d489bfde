package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A list is named by its length, and has all the erasures of the one before. So a node that wakes from a pause cannot replace it
// with a shorter one. An empty file in another folder is written after it, so that a lost list does not pass for an unfinished one:
//
//	erasures/CLUSTER/COUNT/list               a sealed pb.ErasureList
//	manifests/erasures/CLUSTER/COUNT/written

func erasureFolder(cluster uint64) string { return fmt.Sprintf("erasures/%016x", cluster) }

func erasureFile(cluster uint64, count int64) string {
	return chainPath(erasureFolder(cluster), count) + "/list"
}

func writtenFolder(cluster uint64) string { return manifestFolder + "/" + erasureFolder(cluster) }

// erasures returns a cluster's longest list. least is a length that it is known to have reached, as from a manifest.
func (d Destination) erasures(ctx context.Context, cluster, least uint64) ([]*pb.Erasure, error) {
	written, err := d.erasuresWritten(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return d.longestList(ctx, cluster, max(written, int64(least)))
}

// erasuresWritten returns the length of the longest list that is noted as written.
func (d Destination) erasuresWritten(ctx context.Context, cluster uint64) (int64, error) {
	counts, err := d.timestamps(ctx, writtenFolder(cluster))
	return slices.Max(append(counts, 0)), err
}

func (d Destination) longestList(ctx context.Context, cluster uint64, least int64) ([]*pb.Erasure, error) {
	counts, err := d.timestamps(ctx, erasureFolder(cluster))
	for i := len(counts) - 1; i >= 0 && counts[i] >= least && err == nil; i-- {
		list := new(pb.ErasureList)
		if err = d.readSealed(ctx, erasureFile(cluster, counts[i]), list); !isMissing(err) {
			return list.Erasures, err
		}
		// Its writing may never have finished, or a longer one may just have replaced it.
		var now []int64
		if now, err = d.timestamps(ctx, erasureFolder(cluster)); err == nil && !slices.Equal(now, counts) {
			counts, i = now, len(now)
		}
	}
	if err == nil && least > 0 {
		err = d.damaged(erasureFile(cluster, least), missing)
	}
	return nil, err
}

// putErasures makes sure that a cluster's list has some erasures, and returns it. It replaces a damaged list that was no longer.
func (d Destination) putErasures(ctx context.Context, cluster uint64, erasures []*pb.Erasure) ([]*pb.Erasure, error) {
	written, err := d.erasuresWritten(ctx, cluster)
	if err != nil {
		return nil, err
	}
	held, err := d.longestList(ctx, cluster, written)
	if err != nil && (!isDamage(err) || int64(len(erasures)) < written) {
		return nil, err
	}
	all, changed := unite(held, erasures)
	count := int64(len(all))
	if changed {
		err = d.writeSealed(ctx, erasureFile(cluster, count), &pb.ErasureList{Erasures: all})
	}
	if err != nil || count == written {
		return all, err
	}
	if err := d.put(ctx, chainPath(writtenFolder(cluster), count)+"/written", nil); err != nil {
		return nil, err
	}
	// Shorter lists that stay do no harm.
	for _, folder := range []string{writtenFolder(cluster), erasureFolder(cluster)} {
		counts, _ := d.timestamps(ctx, folder)
		for _, shorter := range counts {
			if shorter < count {
				_ = d.store.RemoveAll(ctx, chainPath(folder, shorter))
			}
		}
	}
	return all, nil
}

// unite adds to a destination's list the cluster's erasures that it lacks, and the times at which they were hidden, which come later.
// A recovery can make the cluster forget some and give their ids to others, so they are told apart by their spans, and numbered by their places in the list.
func unite(held, erasures []*pb.Erasure) (_ []*pb.Erasure, changed bool) {
	spansOf := func(e *pb.Erasure) string { return string(encode(&pb.Erasure{Spans: e.Spans})) }
	all, known := slices.Clone(held), map[string]*pb.Erasure{}
	for _, e := range held {
		known[spansOf(e)] = e
	}
	for _, e := range erasures {
		if same := known[spansOf(e)]; same != nil {
			if same.HiddenAt == 0 && e.HiddenAt != 0 {
				same.HiddenAt, changed = e.HiddenAt, true
			}
			if e.RequestedAt > same.RequestedAt { // the repeat of a lost erasure must not pass for that one
				same.RequestedAt, changed = e.RequestedAt, true
			}
			continue
		}
		e = e.CloneVT()
		e.Id = uint64(len(all) + 1)
		all, changed = append(all, e), true
	}
	return all, changed
}
