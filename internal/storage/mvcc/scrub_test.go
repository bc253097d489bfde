package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/secret"
)

func TestScrubLeavesAnErasedValueInNoFile(t *testing.T) {
	span := keys.Prefix([]byte("m"))
	erase := func(f *fixture) { f.commit(func(b *Batch) { b.Erase(span) }) }
	for name, test := range map[string]struct {
		size, neighbours int
		remove           func(*fixture)
	}{
		"in a table":     {100, 20, erase},
		"in a blob file": {largeValue, 4, erase},
		"behind virtual tables of one key": {100, 1, func(f *fixture) {
			lower, upper := User.bounds(span)
			f.must(f.engine.db.Excise(f.t.Context(), pebble.KeyRange{Start: lower, End: upper}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, sought := vfs.NewMem(), secret.New(rand.New(rand.NewPCG(1, 2)))
			f, _ := openFragile(t, fs, "data")
			defer func() { f.must(f.engine.Close()) }()
			files := func() []string {
				found, err := sought.Files(fs, "data")
				f.must(err)
				return found
			}
			kept := bytes.Repeat([]byte("k"), test.size)
			f.commit(func(b *Batch) {
				b.Write(User, []byte("m"), 10, Stored{Exists: true, Value: slices.Concat(sought.Value, kept)})
				for i := range test.neighbours {
					b.Write(User, fmt.Append(nil, "a", i), 10, Stored{Exists: true, Value: kept})
					b.Write(User, fmt.Append(nil, "z", i), 10, Stored{Exists: true, Value: kept})
				}
			})
			f.must(f.engine.compactAll())
			reader, err := f.engine.NewReader(f.view)
			f.must(err)
			test.remove(f)
			gone, err := f.engine.Scrub(t.Context(), []*pb.Span{span})
			f.must(err)
			if early, _ := gone(); early || len(files()) == 0 {
				t.Errorf("while a reader has the old files, they count as gone: %v, and the value is in %v", early, files())
			}
			f.must(reader.Close())
			f.await("the old files to go", func() bool {
				done, err := gone()
				f.must(err)
				return done
			})
			if len(files()) > 0 || f.stored() != 2*test.neighbours {
				t.Errorf("the value is in %v, and %d versions are left", files(), f.stored())
			}
		})
	}
}

// The version that quotes the value lies in a table far from the erased key, and its deletion has yet to come down to it.
func TestScrubReachesThePremiseOfACollectedVersion(t *testing.T) {
	for name, size := range map[string]int{"in a table": 100, "in a blob file": largeValue} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, sought, erased := vfs.NewMem(), secret.New(rand.New(rand.NewPCG(1, 2))), []*pb.Span{keys.Point([]byte("a"))}
			f, _ := openFragile(t, fs, "data")
			defer func() { f.must(f.engine.Close()) }()
			premises, err := (&pb.Premises{Conditions: []*pb.Condition{{Target: pb.Condition_VALUE, Key: []byte("a"), Value: sought.Value}}}).MarshalVT()
			f.must(err)
			f.commit(func(b *Batch) {
				b.Write(User, []byte("y"), 10, Stored{Exists: true, Value: make([]byte, size), Premises: premises})
				b.Write(User, []byte("z"), 10, Stored{Exists: true, Value: make([]byte, size)})
			})
			f.must(f.engine.compactAll())
			var version []byte
			f.must(f.engine.walk(t.Context(), regionUser, keys.Point([]byte("y")), func(key, _ []byte) error {
				version = bytes.Clone(key)
				return nil
			}))
			f.must(f.engine.db.Delete(version, pebble.NoSync)) // as the collector does
			f.must(f.engine.db.Flush())
			if found, err := sought.Files(fs, "data"); len(found) == 0 {
				t.Fatalf("the value has gone without a scrub: %v", err)
			}
			f.engine.SetErased(erased)
			gone, err := f.engine.Scrub(t.Context(), erased)
			f.must(err)
			f.await("the old files to go", func() bool {
				done, err := gone()
				f.must(err)
				return done
			})
			if found, err := sought.Files(fs, "data"); len(found) > 0 || err != nil || f.stored() != 1 {
				t.Errorf("the value is in %v (%v), and %d versions are left", found, err, f.stored())
			}
		})
	}
}

// The sender has yet to scrub its files, and the receiver may have finished.
func TestSnapshotBringsNoPremiseAboutAnErasedKey(t *testing.T) {
	from, to, span := newFixture(t), newFixture(t), keys.Prefix([]byte("m"))
	premises, err := (&pb.Premises{Conditions: []*pb.Condition{
		{Target: pb.Condition_VALUE, Key: []byte("erased"), Value: []byte("secret")}, {Target: pb.Condition_VALUE, Key: []byte("other"), Value: []byte("stays")},
	}}).MarshalVT()
	from.must(err)
	from.commit(func(b *Batch) {
		b.Write(User, []byte("m"), 10, Stored{Exists: true, Value: []byte("own"), Premises: premises})
	})
	to.engine.SetErased([]*pb.Span{keys.Point([]byte("erased"))})
	_, err = to.receive(2, span, from.pieces(2, span, func() {})).Commit(span)
	to.must(err)
	var stored []byte
	to.must(to.engine.walk(t.Context(), regionUser, nil, func(_, value []byte) error {
		stored = append(stored, value...)
		return nil
	}))
	if bytes.Contains(stored, []byte("secret")) || !bytes.HasSuffix(stored, []byte("staysown")) {
		t.Errorf("the receiver has %q", stored)
	}
}
