package backup

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

// purgeable is a store with one file, which has a block of random values for each of some tenants.
type purgeable struct {
	*testing.T
	files  *objecttest.Memory
	entry  *pb.BackupFile
	values map[string][]byte
}

func newPurgeable(t *testing.T, valueBytes int) *purgeable {
	p := &purgeable{T: t, files: new(objecttest.Memory), values: map[string][]byte{}}
	w, random := p.at(nil).newFile(t.Context(), &pb.BackupID{Full: 1, At: 1}, 1, 1), rand.NewChaCha8([32]byte{})
	w.notesReach = true
	for _, tenant := range []string{"a", "b", "c", "d"} {
		p.values[tenant] = make([]byte, valueBytes)
		_, _ = random.Read(p.values[tenant]) // it never fails
		p.must(w.add(pb.BackupIndex_VERSIONS, keys.Prefix([]byte(tenant)), &pb.BackupBlock{Versions: []*pb.KeyVersion{{Key: []byte(tenant), Value: p.values[tenant]}}}))
	}
	var err error
	p.entry, err = w.finish(keys.All())
	p.must(err)
	return p
}

func (p *purgeable) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *purgeable) at(fault func(context.Context) error) Destination {
	return Destination{rt: sched.Real, store: p.files.Through(fault), url: "file:///b"}
}

func dueErasures(prefixes ...string) keys.Erasures {
	all := &pb.ErasedKeys{Due: uint64(len(prefixes))}
	for _, prefix := range prefixes {
		all.Entries = append(all.Entries, &pb.ErasedKeys_Entry{Spans: []*pb.Span{keys.Prefix([]byte(prefix))}})
	}
	return keys.IndexErasures(all)
}

// purge goes through the files as a round does.
func (p *purgeable) purge(fault func(context.Context) error, tenants ...string) error {
	return p.purgeAt(p.at(fault), tenants...)
}

func (p *purgeable) purgeAt(d Destination, tenants ...string) error {
	sizes, err := p.files.Through(nil).Sizes(p.Context(), dataFolder)
	for _, f := range dataFiles(sizes, 1<<62) {
		err = errors.Join(err, (&filePurge{Destination: d, ctx: p.Context(), due: dueErasures(tenants...)}).run(f, uint64(len(tenants))))
	}
	return err
}

// read returns the tenants that a reader gets who leaves some out, and checks their values.
func (p *purgeable) read(fault func(context.Context) error, erased ...string) (got string, _ error) {
	d := p.at(fault)
	d.erased = dueErasures(erased...).Doomed
	file, err := d.openFile(p.Context(), p.entry)
	if err != nil {
		return "", err
	}
	err = file.eachBlock(p.Context(), everyBlock, func(block *pb.BackupBlock, _ int) error {
		for _, v := range block.Versions {
			if !bytes.Equal(v.Value, p.values[string(v.Key)]) {
				p.Errorf("%s has another value", v.Key)
			} else if !keys.Has(d.erased, v.Key) {
				got += string(v.Key)
			}
		}
		return nil
	})
	return got, err
}

func (p *purgeable) mustRead(want string, erased ...string) {
	p.Helper()
	if got, err := p.read(nil, erased...); got != want || err != nil {
		p.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func (p *purgeable) mustLack(tenants ...string) {
	p.Helper()
	for _, name := range p.files.Names() {
		if slices.ContainsFunc(tenants, func(tenant string) bool { return bytes.Contains(p.files.Get(name), p.values[tenant][:32]) }) {
			p.Fatalf("%s still has one of %q", name, tenants)
		}
	}
}

// atCall returns a fault that runs f before the nth call to the store, and fails from then on if f does.
func atCall(n int, reached *bool, f func() error) func(context.Context) error {
	var err error
	return func(context.Context) error {
		if n--; n == -1 {
			*reached, err = true, f()
		}
		return err
	}
}

func atEachCall(t *testing.T, try func(p *purgeable, at func(func() error) func(context.Context) error)) {
	for _, valueBytes := range []int{100, readBytes * 2 / 3} { // read whole, and block by block
		for n, reached := 0, true; reached; n++ {
			reached = false
			try(newPurgeable(t, valueBytes), func(f func() error) func(context.Context) error { return atCall(n, &reached, f) })
		}
	}
}

func crash() error { return fs.ErrPermission }

func TestPurgeMayCrashAtAnyCall(t *testing.T) {
	atEachCall(t, func(p *purgeable, at func(func() error) func(context.Context) error) {
		_ = p.purge(at(crash), "b")
		p.mustRead("acd", "b")
		p.must(p.purge(nil, "b"))
		p.mustLack("b")
		p.must(p.purge(nil, "b", "d"))
		p.mustLack("b", "d")
		if p.mustRead("ac", "b", "d"); len(p.files.Names()) != 1 {
			t.Fatalf("the files are %q", p.files.Names())
		}
	})
}

func TestAnotherPurgeMayComeAtAnyCall(t *testing.T) {
	for _, others := range [][]string{{"b"}, {"b", "c"}} {
		atEachCall(t, func(p *purgeable, at func(func() error) func(context.Context) error) {
			if err := p.purge(at(func() error { return p.purge(nil, others...) }), "b"); isDamage(err) {
				t.Fatal(err)
			}
			p.mustLack("b")
			p.mustRead("ad", "b", "c")
		})
	}
}

func TestReaderGoesOnInAFileThatIsPurgedBeneathIt(t *testing.T) {
	for _, earlier := range [][]string{nil, {"a"}} {
		atEachCall(t, func(p *purgeable, at func(func() error) func(context.Context) error) {
			p.must(p.purge(nil, earlier...))
			if got, err := p.read(at(func() error { return p.purge(nil, "a", "c") }), "a", "c"); got != "bd" || err != nil {
				t.Fatalf("read %q, %v", got, err)
			}
		})
	}
}

func TestReaderThatHasMissedAnErasureGetsAllOrFails(t *testing.T) {
	failed := 0
	atEachCall(t, func(p *purgeable, at func(func() error) func(context.Context) error) {
		if got, err := p.read(at(func() error { return p.purge(nil, "c") })); pb.Is(err, pb.Code_CONFLICT) {
			failed++
		} else if got != "abcd" || err != nil {
			t.Fatalf("read %q, %v", got, err)
		}
	})
	if failed == 0 {
		t.Error("no read has met the purged file")
	}
}

func TestVerifyNamesACopyThatLacksTheErasureOfAPurgedFile(t *testing.T) {
	p := newPurgeable(t, 100)
	d := p.at(nil)
	p.must(errors.Join(p.purge(nil, "a"), d.writeSealed(t.Context(), catalogFile, &pb.BackupCatalog{Cluster: 7})))
	if err := d.verify(t.Context(), p.entry); !isDamage(err) {
		t.Errorf("without the list: %v", err)
	}
	_, err := d.putErasures(t.Context(), 7, []*pb.Erasure{{Spans: dueErasures("a").Doomed}})
	p.must(errors.Join(err, d.verify(t.Context(), p.entry)))
}

// The store alters the staged file or its copy. The node may crash at any call too.
func TestAlteredWriteLosesNothing(t *testing.T) {
	for write := range 2 {
		atEachCall(t, func(p *purgeable, at func(func() error) func(context.Context) error) {
			written, writes, crashes := "", 0, at(crash)
			p.files.Refuse = func(name string, _ int) error {
				if writes++; writes == write+1 {
					written = name
				}
				return nil
			}
			_ = p.purge(func(ctx context.Context) error {
				if data := p.files.Get(written); data != nil {
					data[len(data)/2], written = ^data[len(data)/2], ""
				}
				return crashes(ctx)
			}, "b")
			if p.files.Refuse = nil; write == 0 {
				p.mustRead("acd", "b")
			}
			p.must(p.purge(nil, "b"))
			p.mustRead("acd", "b")
			p.mustLack("b")
		})
	}
}

func TestFullDestinationIsLeftAsItWas(t *testing.T) {
	p := newPurgeable(t, 100)
	p.files.Refuse = func(name string, _ int) error {
		if name == p.entry.Name {
			return errors.New("no space left")
		}
		return nil
	}
	if err := p.purge(nil, "b"); err == nil || len(p.files.Names()) != 1 {
		t.Errorf("it gave %v, and left %q", err, p.files.Names())
	}
	p.mustRead("abcd")
}

// writeOnce is a store from which nothing can be removed. Memory.Refuse keeps its files from being replaced.
type writeOnce struct{ object.Store }

func (writeOnce) RemoveAll(context.Context, string) error { return fs.ErrPermission }

func TestWriteOnceStoreIsNotFilledWithStagedFiles(t *testing.T) {
	p := newPurgeable(t, 100)
	p.files.Refuse = func(name string, _ int) error {
		if p.files.Get(name) != nil {
			return fs.ErrPermission
		}
		return nil
	}
	d := p.at(nil)
	d.store = writeOnce{d.store}
	for range 10 {
		if p.purgeAt(d, "b") == nil {
			t.Fatal("it passed for purged")
		}
	}
	if names := p.files.Names(); len(names) > 3 {
		t.Errorf("it left %q", names)
	}
	p.mustRead("abcd")

	p.files.Refuse = nil
	p.must(p.purge(nil, "b"))
	p.mustRead("acd", "b")
	p.mustLack("b")
}

func TestDamageToAnyByteOfAPurgedFileShows(t *testing.T) {
	p := newPurgeable(t, 40)
	p.must(p.purge(nil, "b"))
	sound := p.files.Get(p.entry.Name)
	for i := range sound {
		altered := slices.Clone(sound)
		altered[i] ^= 4
		for _, data := range [][]byte{altered, sound[:i], append(slices.Clone(sound), 0)} {
			p.files.Swap(p.entry.Name, data)
			if _, err := p.read(nil, "b"); !isDamage(err) {
				t.Fatalf("byte %d of %d: %v", i, len(data), err)
			}
		}
	}
}

func TestPurgeReadsNoBlockThatIsOutOfReach(t *testing.T) {
	p, calls := newPurgeable(t, readBytes), 0
	p.must(p.purge(func(context.Context) error { calls++; return nil }, "e"))
	if calls > 3 {
		t.Errorf("it made %d calls", calls)
	}
}

func TestPurgeTouchesNothingThatIsNotItsOwn(t *testing.T) {
	const file = "data/5/7/1-0123456789abcdef"
	sizes := map[string]int64{"data/2025/1/report": 1, "data/5/7/notes.tmp": 1, file + ".bak": 1, file: 9, file + ".X.tmp": 1, "data/5/9/1-0123456789abcdef.X.tmp": 1}
	if got := dataFiles(sizes, 8); len(got) != 1 || got[0].Name != file || got[0].Size != 9 || !slices.Equal(got[0].Leftovers, []string{file + ".X.tmp"}) {
		t.Errorf("it would purge %v", got)
	}
}

func TestBackupsOfEveryReleaseArePurged(t *testing.T) {
	archives, _ := filepath.Glob("../../../test/stored/testdata/backups/*.zip") // the pattern is well formed
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, name := range archives {
		p := &purgeable{T: t, files: new(objecttest.Memory)}
		archive, err := zip.OpenReader(name)
		p.must(err)
		for _, f := range archive.File {
			if inside, ok := strings.CutPrefix(f.Name, "b/"); ok && !f.FileInfo().IsDir() {
				data, err := fs.ReadFile(archive, f.Name)
				p.must(err)
				p.files.Swap(inside, data)
			}
		}
		p.must(archive.Close())
		before := p.items()
		p.must(p.purge(nil, "a", "z"))
		want := slices.DeleteFunc(slices.Clone(before), func(item string) bool { return strings.HasPrefix(item, "a ") || strings.HasPrefix(item, "z ") })
		if got := p.items(); len(want) == len(before) || !slices.Equal(got, want) {
			t.Errorf("%s had\n%q, and has\n%q", name, before, got)
		}
	}
}

// items lists all that the newest chain holds, as its manifests lead to it. Each version begins with its key.
func (p *purgeable) items() (items []string) {
	d := p.at(nil)
	d.erased = []*pb.Span{keys.All()}
	found, err := d.contents(p.Context())
	p.must(err)
	chain, err := d.manifestsUpTo(p.Context(), found.newest(), func(*pb.BackupFile) bool { return true })
	p.must(err)
	for _, m := range chain {
		for _, f := range append(m.Files, m.Records) {
			file, err := d.openFile(p.Context(), f)
			p.must(err)
			p.must(file.eachBlock(p.Context(), everyBlock, func(block *pb.BackupBlock, _ int) error {
				for _, v := range block.Versions {
					items = append(items, fmt.Sprintf("%s %x", v.Key, encode(v)))
				}
				block.Versions = nil
				items = append(items, fmt.Sprintf("and %x", encode(block)))
				return nil
			}))
		}
	}
	return items
}
