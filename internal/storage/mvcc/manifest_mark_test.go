package mvcc

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// withFile returns what a power cut would leave of a fixture, but for one file's contents.
func (f *fixture) withFile(path string, change func(data []byte) []byte) *vfs.MemFS {
	fs := f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.rewriteFile(fs, path, change)
	return fs
}

func (f *fixture) rewriteFile(fs vfs.FS, path string, change func(data []byte) []byte) {
	file, err := fs.Open(path)
	f.must(err)
	data, err := io.ReadAll(file)
	f.must(errors.Join(err, file.Close()))
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	f.must(err)
	_, err = file.Write(change(data))
	f.must(errors.Join(err, file.Close()))
}

func (f *fixture) mustHold(key string, at int64) {
	f.t.Helper()
	f.read(func(r *Reader) {
		if v, err := r.Get([]byte(key), at); err != nil || !v.Exists {
			f.t.Fatalf("%s reads as %+v, %v", key, v, err)
		}
	})
}

func TestDamagedManifestIsNotTakenForATornOne(t *testing.T) {
	f := newFixture(t)
	for range 2 { // each start begins a manifest
		f = f.crashed()
		f.put("k", 10, "v", "")
		f.must(f.engine.Flush())
	}
	found, err := pebble.Peek("data", f.fs)
	f.must(err)
	manifest := found.ManifestFilename
	info, err := f.fs.Stat(manifest)
	f.must(err)
	for at := range int(info.Size()) {
		for how, damage := range map[string]func([]byte) []byte{
			"a cut":         func(data []byte) []byte { return data[:at] },
			"a flipped bit": func(data []byte) []byte { data[at] ^= 1; return data },
		} {
			_, err := Open(Options{FS: f.withFile(manifest, damage), Dir: "data", ManualFlush: true})
			if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), manifest) {
				t.Fatalf("%s at byte %d of %d: %v", how, at, info.Size(), err)
			}
		}
	}

	openFixture(t, f.withFile(manifest, func(data []byte) []byte { return append(data, "an edit that was torn"...) })).mustHold("k", 10)
	openFixture(t, f.withFile("data/"+markFile, func(mark []byte) []byte { mark[markNameBytes]++; return mark })).mustHold("k", 10)
}
