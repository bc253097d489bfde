package mvcc

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
)

func large(word string) string { return strings.Repeat(word, 2*largeValue/len(word)) }

func TestLargeValuesSurviveCompactionACrashAndASnapshot(t *testing.T) {
	from, to := newFixture(t), newFixture(t)
	for i, word := range []string{"old", "new"} {
		from.put("k", int64(10+i), large(word), "")
		from.put("small", int64(10+i), word, "")
		from.commit(func(b *Batch) { b.SetRecord(2, "lock", []byte(large(word))) })
		from.must(from.engine.Flush())
	}
	from.must(from.engine.compactAll())
	if m := from.engine.db.Metrics(); m.Total().TablesSize > largeValue {
		t.Errorf("the tables have %d bytes, so the values are not apart", m.Total().TablesSize)
	}
	out, err := from.engine.NewOutgoing(2, User, keys.All())
	from.must(err)
	var pieces [][]byte
	for last := false; !last; {
		var data []byte
		data, last, err = out.Next(64 << 10)
		from.must(err)
		pieces = append(pieces, data)
	}
	_, err = to.receive(2, keys.All(), pieces).Commit(keys.All())
	to.must(err)
	for _, f := range []*fixture{from.crashed(), to.crashed()} {
		f.want("k", 10, large("old")+"@10")
		f.want("k", 11, large("new")+"@11")
		f.want("small", 11, "new@11")
		f.wantRecords(map[uint64][]Record{2: {{"lock", []byte(large("new"))}}})
	}
}

func TestDamagedBlobFileIsFoundAtTheStart(t *testing.T) {
	for name, damage := range map[string]func(path string, data []byte) error{
		"cut": func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
		"end wiped": func(path string, data []byte) error {
			clear(data[len(data)-20:])
			return os.WriteFile(path, data, 0o600)
		},
		"missing": func(path string, _ []byte) error { return os.Remove(path) },
	} {
		options := Options{Dir: t.TempDir()}
		engine, err := Open(options)
		f := &fixture{t: t, engine: engine}
		f.must(err)
		f.put("k", 10, large("true"), "")
		f.must(engine.Close())

		blobs, err := filepath.Glob(filepath.Join(options.Dir, "*"+blobSuffix))
		f.must(err)
		data, err := os.ReadFile(blobs[0])
		f.must(err)
		f.must(damage(blobs[0], data))
		if _, err = Open(options); err == nil || !strings.Contains(err.Error(), "blob file is missing or corrupt") {
			t.Errorf("%s: opening gave %v", name, err)
		}
	}
}

func TestSpaceOfLargeValuesComesBack(t *testing.T) {
	for name, remove := range map[string]func(*fixture){
		"collected": func(f *fixture) { f.collect(0, 20, 5000, func() {}) },
		"cleared":   func(f *fixture) { f.commit(func(b *Batch) { b.Clear(2, User, keys.All()) }) },
	} {
		engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data", Memory: 512 << 20})
		f := &fixture{t: t, engine: engine, view: View{Threshold: 20}}
		f.must(err)
		f.fill("k", 20, 10, largeValue)
		f.fill("k", 20, 20, 0)
		f.must(engine.compactAll())
		size := func() uint64 {
			m := engine.db.Metrics()
			return m.BlobFiles.LiveSize + uint64(m.Total().TablesSize)
		}
		before := size()
		remove(f)
		f.reclaim(func() bool { return size() <= before/20 })
		if after := size(); before < 10e6 || after > before/20 {
			t.Errorf("%s: the files went from %d to %d bytes", name, before, after)
		}
		f.must(engine.Close())
	}
}
