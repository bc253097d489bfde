package mvcc

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// pieces returns a snapshot of a range as it is now. meanwhile runs before the first piece is read.
func (f *fixture) pieces(id uint64, span *pb.Span, meanwhile func()) (pieces [][]byte) {
	const maxBytes = 64 << 10
	out, err := f.engine.NewOutgoing(id, User, span)
	f.must(err)
	meanwhile()
	for last := false; !last; {
		var data []byte
		data, last, err = out.Next(maxBytes)
		f.must(err)
		if pieces = append(pieces, data); len(data) > maxBytes {
			f.t.Errorf("a piece has %d bytes", len(data))
		}
	}
	f.must(out.Close())
	return pieces
}

func (f *fixture) receive(id uint64, span *pb.Span, pieces [][]byte) *Incoming {
	in, err := f.engine.NewIncoming(id, User, span)
	f.must(err)
	for _, data := range pieces {
		f.must(in.Add(data))
	}
	return in
}

func TestSnapshotReplacesAReplicaDurably(t *testing.T) {
	for name, count := range map[string]int{"empty": 0, "small": 100, "large": 2 * smallSnapshot / 1000} {
		t.Run(name, func(t *testing.T) {
			from, to, span := newFixture(t), newFixture(t), keys.Prefix([]byte("m"))
			from.fill("m", count, 10, 1000)
			from.put("z", 10, "not in the range", "")
			from.commit(func(b *Batch) { b.SetRecord(2, "applied", []byte("new")) })
			to.put("m-stale", 5, "v", "")
			to.put("n-split-off", 5, "v", "")
			to.commit(func(b *Batch) { b.SetRecord(2, "lock", []byte("stale")) })
			to.must(to.engine.Flush())
			to.put("a", 5, "unflushed", "")
			to.commit(func(b *Batch) { b.SetRecord(3, "applied", []byte("other")) })

			in := to.receive(2, span, from.pieces(2, span, func() { from.put("m-late", 20, "v", "") }))
			if onDisk := len(in.paths) > 0; onDisk != (name == "large") {
				t.Errorf("on disk: %t", onDisk)
			}
			to.crashed().want("m-stale", latest, "v@5")
			var records []Record
			to.read(func(old *Reader) {
				var err error
				records, err = in.Commit(&pb.Span{Start: []byte("m"), End: []byte("o")})
				to.must(err)
				if live, err := old.LiveKeys(keys.All(), 10); len(live) != 3 || err != nil {
					t.Errorf("a reader from before sees %q, %v", live, err)
				}
			})
			for _, f := range []*fixture{to, to.crashed()} {
				f.wantRecords(map[uint64][]Record{2: records, 3: {{"applied", []byte("other")}}})
				f.want("a", latest, "unflushed@5")
				if stored := f.stored(); stored != count+1 || len(records) != 1 {
					t.Errorf("%d versions, records %v", stored, records)
				}
			}
		})
	}
}

func TestAbortedSnapshotLeavesNothing(t *testing.T) {
	from, to := newFixture(t), newFixture(t)
	from.fill("k", 2*smallSnapshot/1000, 10, 1000)
	in := to.receive(2, keys.All(), from.pieces(2, keys.All(), func() {}))
	in.Abort()
	files, err := to.fs.List(to.engine.incomingDir())
	to.must(err)
	if _, err := in.Commit(keys.All()); err == nil || len(files) > 0 || to.stored() > 0 {
		t.Errorf("commit gave %v; files %q", err, files)
	}
}

func TestSmallSnapshotsShareFlushes(t *testing.T) {
	const ranges = 100
	engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data", Memory: 512 << 20})
	from, to := newFixture(t), &fixture{t: t, engine: engine}
	to.must(err)
	var commits []func()
	for id := range uint64(ranges) {
		prefix := fmt.Sprintf("r%03d/", id)
		span := keys.Prefix([]byte(prefix))
		from.fill(prefix, 10, 10, 100)
		in := to.receive(id, span, from.pieces(id, span, func() {}))
		commits = append(commits, func() {
			if _, err := in.Commit(span); err != nil {
				t.Error(err)
			}
		})
	}
	var wg sync.WaitGroup
	for _, commit := range commits {
		wg.Go(commit)
	}
	wg.Wait()
	if flushes := engine.db.Metrics().Flush.Count; flushes > ranges/4 || to.stored() != 10*ranges {
		t.Errorf("%d flushes for %d versions", flushes, to.stored())
	}
	to.must(engine.Close())
}

func entry(key, value []byte) []byte { return rows.AppendField(rows.AppendField(nil, key), value) }

func versionEntry(s Space, key string, at int64) []byte {
	return entry(appendSuffix(appendPrefix(nil, s.region(), []byte(key)), at), []byte{flagExists})
}

var badSnapshots = map[string][]byte{
	"below the span":    versionEntry(User, "l", 1),
	"above the span":    versionEntry(User, "n", 1),
	"other space":       versionEntry(Meta, "m", 1),
	"no timestamp":      versionEntry(User, "m", 0),
	"out of order":      slices.Concat(versionEntry(User, "m", 1), versionEntry(User, "m", 2)),
	"repeated":          slices.Concat(versionEntry(User, "m", 1), versionEntry(User, "m", 1)),
	"truncated":         versionEntry(User, "m", 1)[:14],
	"bad value":         entry(appendSuffix(appendPrefix(nil, regionUser, []byte("m")), 1), []byte{flagTag, 9}),
	"another's record":  entry(appendRecordKey(nil, 3, "applied"), nil),
	"the format's mark": entry(formatKey, []byte("2")),
	"empty key":         entry(nil, nil),
	"odd suffix":        entry([]byte{regionUser, 'm', 200}, nil),
}

func TestBadSnapshotIsRefused(t *testing.T) {
	f := newFixture(t)
	for name, data := range badSnapshots {
		in := f.receive(2, keys.Prefix([]byte("m")), nil)
		if err := in.Add(data); !pb.Is(err, pb.Code_INVALID) {
			t.Errorf("%s: got %v", name, err)
		}
		if _, err := in.Commit(keys.All()); err == nil {
			t.Errorf("%s: committed", name)
		}
	}
}

// Whatever is accepted stays inside its range, and can be read.
func FuzzIncoming(f *testing.F) {
	for _, data := range badSnapshots {
		f.Add(data)
	}
	f.Add(slices.Concat(entry(appendRecordKey(nil, 2, "applied"), nil), versionEntry(User, "m", 2), versionEntry(User, "m1", 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		to, span := newFixture(t), keys.Prefix([]byte("m"))
		in := to.receive(2, span, nil)
		defer in.Abort()
		if in.Add(data) != nil {
			return
		}
		_, err := in.Commit(span)
		to.must(err)
		records, err := to.engine.Records()
		to.must(err)
		to.read(func(r *Reader) {
			live, err := r.LiveKeys(keys.All(), len(data))
			to.must(err)
			if delete(records, 2); len(records) > 0 || slices.ContainsFunc(live, func(k []byte) bool { return !keys.Contains(span, k) }) {
				t.Errorf("left %v and %q", records, live)
			}
		})
	})
}
