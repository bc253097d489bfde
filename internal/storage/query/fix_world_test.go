package query_test

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// stageFix takes a fix as far as its commit. It first stages versions that it replaces or takes back, and so does another fix, which is dropped.
func (w *world) stageFix(versions map[string]*mvcc.Stored) (job uint64) {
	w.fixes += 2
	job, other := w.fixes, w.fixes+pick[uint64](w, 1, 1000)
	for range w.IntN(4) {
		key := w.key()
		w.stage(pick(w, job, other), key, &mvcc.Stored{Exists: true, Value: []byte("never committed")})
		if w.background(w.model.threshold); versions[string(key)] == nil {
			w.stage(job, key, nil)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		w.stage(job, []byte(key), versions[key])
	}
	w.background(w.model.threshold)
	w.eachFix(other, func(n *node, r *replica, f *pb.StagedFix) { w.commit(n, func(b *mvcc.Batch) { r.dropFix(b, f) }) })
	return job
}

func (w *world) stage(job uint64, key []byte, v *mvcc.Stored) {
	for _, n := range w.nodes {
		r := n.replicas[slices.IndexFunc(n.replicas, func(r *replica) bool { return keys.Contains(r.span, key) })]
		f := &pb.StagedFix{Job: job, Span: keys.Point(key)}
		if i := slices.IndexFunc(r.fixes, func(f *pb.StagedFix) bool { return f.Job == job }); i >= 0 {
			f.Span, r.fixes = keys.Hull(keys.Union([]*pb.Span{f.Span}, []*pb.Span{r.fixes[i].Span})), slices.Delete(r.fixes, i, i+1)
		}
		r.fixes = append(r.fixes, f)
		w.commit(n, func(b *mvcc.Batch) { b.Stage(f, mvcc.AppendStaged(nil, key, v), nil) })
	}
}

func (w *world) eachFix(job uint64, visit func(*node, *replica, *pb.StagedFix)) {
	for _, n := range w.nodes {
		for _, r := range n.replicas {
			if i := slices.IndexFunc(r.fixes, func(f *pb.StagedFix) bool { return f.Job == job }); i >= 0 {
				visit(n, r, r.fixes[i])
			}
		}
	}
}

func (w *world) commitFix(job uint64) {
	w.eachFix(job, func(_ *node, r *replica, f *pb.StagedFix) {
		if f.At = w.now; r.index != nil {
			r.index.Skip(w.now)
		}
	})
}

func (r *replica) dropFix(b *mvcc.Batch, f *pb.StagedFix) {
	r.fixes = slices.DeleteFunc(r.fixes, func(other *pb.StagedFix) bool { return other == f })
	b.Unstage(f, r.fixes)
}

func clipFixes(fixes []*pb.StagedFix, span *pb.Span) (clipped []*pb.StagedFix) {
	for _, f := range fixes {
		if f = mvcc.ClipFix(f, span); f != nil {
			clipped = append(clipped, f)
		}
	}
	return clipped
}

// settleFix reports whether the replica had one to settle.
func (w *world) settleFix(n *node, r *replica) bool {
	committed := slices.DeleteFunc(slices.Clone(r.fixes), func(f *pb.StagedFix) bool { return f.At == 0 })
	if len(committed) == 0 {
		return false
	}
	f := pick(w, committed...)
	w.read(n, r, r.markers, func(reader *mvcc.Reader) {
		edits, resume, err := reader.SettleFix(f, f.Settled, w.budget())
		w.must(err)
		r.pending = func(b *mvcc.Batch) {
			b.Apply(edits)
			if f.Settled = resume; resume == nil || w.fault == dropUnsettledFix {
				r.dropFix(b, f)
				r.collectAgain(f.At - 1)
			}
		}
	})
	return true
}

// writeFix is write, by way of the staged region.
func (w *world) writeFix() {
	versions, tag := map[string]*mvcc.Stored{}, w.tag()
	for range pick(w, 1, 3, len(w.keys)) {
		v := &mvcc.Stored{Exists: w.IntN(4) > 0, Tag: tag, Format1: true}
		if versions[string(w.key())] = v; v.Exists {
			v.Value = bytes.Repeat([]byte{byte(w.IntN(2))}, pick(w, 0, 1, 1, 1500))
		}
	}
	job := w.stageFix(versions)
	w.now++
	for key, v := range versions {
		w.model.versions[key] = append(w.model.versions[key], version{at: w.now, exists: v.Exists, value: v.Value, tag: tag})
	}
	w.commitFix(job)
}

// fix commits several transactions at one timestamp. Any number of them add to one key.
func (l *ledger) fix() {
	at, versions := l.now+1, map[string]*mvcc.Stored{}
	by := mvcc.Stored{Tag: pick(l.world, "good", "bad/1", "bad/1"), User: "u", Client: 9, Alone: true, Count: 1}
	for unit := range pick[uint64](l.world, 1, 3, 8) {
		t := &eager.Txn{At: at, Tag: by.Tag, User: by.User, Fix: true}
		for _, i := range l.Perm(len(l.names))[:1+l.IntN(3)] {
			w, v := l.anyWrite(l.names[i]), versions[l.names[i]]
			if w.Op == eager.Add {
				w.Amount = w.Amount*8 + int64(unit) // the model tells listed transactions apart by their writes
			}
			if v == nil || v.Added && w.Op == eager.Add {
				t.Writes = append(t.Writes, w)
			}
		}
		if l.eager.Commit(t) != nil {
			continue
		}
		for _, w := range t.Writes {
			v, stored := l.eager.Get(w.Key, at), by
			if earlier := versions[w.Key]; earlier != nil {
				stored.Links = earlier.Links
				l.seen["a version with several links"]++
			}
			stored.Exists, stored.Value, stored.Added, stored.Amount = v.Exists, []byte(v.Value), v.Added, v.Amount
			stored.Links = chain.AppendLink(stored.Links, chain.Link{Unit: unit, Count: uint32(len(t.Writes)), Amount: w.Amount})
			versions[w.Key] = &stored
		}
	}
	if v := versions[pick(l.world, l.names...)]; v != nil {
		v.Links = chain.AppendLink(v.Links, chain.Link{Unit: 99})
	}
	job := l.stageFix(versions)
	l.now = at
	l.commitFix(job)
}
