package raftlog

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"go.etcd.io/raft/v3/raftpb"
)

// rival is the same log in a Pebble of its own: a key for each entry and each hard state, one synced batch
// for each Sync, and a range deletion to truncate. It has the same buffer swap as the files.
type rival struct {
	db     *pebble.DB
	groups [benchGroups]rivalGroup
	open   *pebble.Batch
	value  []byte

	mu       sync.Mutex
	sealed   *pebble.Batch
	sequence uint64
}

type rivalGroup struct {
	first, last uint64
	recent      []*raftpb.Entry
}

func openRival(dir string) subject {
	opts := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, Logger: quiet{},
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 1000,
	}
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db := must(pebble.Open(dir, opts))
	return &rival{db: db, open: db.NewBatch(), sealed: db.NewBatch()}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// rivalKey names an entry, or with index 0 the hard state.
func rivalKey(buf []byte, group int, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, uint64(group)), index)
}

func (r *rival) add(group int, hs *raftpb.HardState, e *raftpb.Entry) {
	var key [16]byte
	g := &r.groups[group]
	r.value = append(appendFields(r.value[:0], e.GetTerm(), uint64(e.GetType())), e.Data...)
	must(0, r.open.Set(rivalKey(key[:0], group, e.GetIndex()), r.value, nil))
	for index := e.GetIndex() + 1; index <= g.last; index++ {
		must(0, r.open.Delete(rivalKey(key[:0], group, index), nil))
	}
	must(0, r.open.Set(rivalKey(key[:0], group, 0), appendFields(r.value[:0], hs.GetTerm(), hs.GetVote(), hs.GetCommit()), nil))
	g.last = e.GetIndex()
	g.recent = slices.DeleteFunc(append(g.recent, e), func(e *raftpb.Entry) bool { return e.GetIndex() <= hs.GetCommit() })
}

func (r *rival) trim() {
	const keep = benchKeepBytes / benchGroups / benchEntryBytes
	for i := range r.groups {
		if g := &r.groups[i]; g.last > g.first+keep+keep/2 { // in steps as large as a segment
			must(0, r.open.DeleteRange(rivalKey(nil, i, max(g.first, 1)), rivalKey(nil, i, g.last-keep), nil))
			g.first = g.last - keep
		}
	}
}

func (r *rival) Seal() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.open.Empty():
		return r.sequence
	case r.sealed.Empty():
		r.open, r.sealed = r.sealed, r.open
	default:
		must(0, r.sealed.Apply(r.open, nil))
		r.open.Reset()
	}
	r.sequence++
	return r.sequence
}

func (r *rival) Sync() (uint64, error) {
	r.mu.Lock()
	batch, sequence := r.sealed, r.sequence
	r.sealed = r.db.NewBatch()
	r.mu.Unlock()
	defer batch.Close()
	if batch.Empty() {
		return sequence, nil
	}
	return sequence, batch.Commit(pebble.Sync)
}

func (r *rival) Close() error {
	r.Seal()
	must(r.Sync())
	return r.db.Close()
}

func TestRivalKeepsItsEntries(t *testing.T) {
	dir := t.TempDir()
	r := openRival(dir).(*rival)
	for _, index := range []uint64{1, 2, 3, 2} {
		r.add(7, nil, entry(index, 1, payload(index)))
		r.Seal()
	}
	check(t, r.Close())
	r = openRival(dir).(*rival)
	defer r.Close()
	it := must(r.db.NewIter(&pebble.IterOptions{LowerBound: rivalKey(nil, 7, 1)}))
	defer it.Close()
	if !it.Last() || string(it.Value()[2:]) != string(payload(2)) {
		t.Fatalf("the log ends with %q", it.Value())
	}
}
