//go:build integration

package main

import (
	"errors"
	"io/fs"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/storage/object/backend"
	"github.com/ebbkv/ebb/internal/storage/object/s3test"
)

// backupFiles is what lies under a backup root.
type backupFiles interface {
	Names() []string
	Get(name string) []byte
	// Swap replaces a file, or deletes it if data is nil, and returns what it held.
	Swap(name string, data []byte) []byte
}

type backupFolder struct {
	t   *testing.T
	dir string
}

func (f backupFolder) Names() (names []string) {
	if err := fs.WalkDir(os.DirFS(f.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}); err != nil {
		f.t.Fatal(err)
	}
	return names
}

func (f backupFolder) Get(name string) []byte {
	data, _ := os.ReadFile(f.dir + "/" + name)
	return data
}

func (f backupFolder) Swap(name string, data []byte) []byte {
	path, old := f.dir+"/"+name, f.Get(name)
	err := os.RemoveAll(path)
	if data != nil {
		err = errors.Join(err, os.WriteFile(path, data, 0o600))
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return old
}

func TestEveryDamagedFileIsNamed(t *testing.T) { inFolderAndBucket(t, damageEveryFile) }

func inFolderAndBucket(t *testing.T, test func(t *testing.T, root string, files backupFiles)) {
	t.Parallel()
	t.Run("folder", func(t *testing.T) {
		t.Parallel()
		root := t.TempDir()
		test(t, root, backupFolder{t, root})
	})
	t.Run("S3", func(t *testing.T) {
		t.Parallel()
		bucket := new(s3test.Bucket)
		server := httptest.NewServer(bucket)
		t.Cleanup(server.Close)
		test(t, "s3://bucket?endpoint="+server.URL, &bucket.Files)
	})
}

func withCredentials(int) []string {
	return []string{"env", backend.AccessKeyVariable + "=id", backend.SecretKeyVariable + "=secret"}
}

func damageEveryFile(t *testing.T, root string, files backupFiles) {
	url, _, _ := strings.Cut(root, "?")
	s, old := startWithRoot(t, root, devcluster.Options{SplitKeys: [][]byte{[]byte("m")}, Wrap: withCredentials})
	s.run("ebb put a 1; ebb put e 1; ebb put x 1; ebb backup run %s/b; ebb put a 2; ebb backup run %[1]s/b; ebb put x 3; ebb backup run %[1]s/b", url)
	s.run("ebb erase --key e --reason asked --yes --timeout 2m")
	old.Stop()

	s, _ = startWithRoot(t, root, devcluster.Options{Unformed: true, Wrap: withCredentials})
	harmedFiles := 0
	for _, name := range files.Names() {
		sound := files.Swap(name, nil)
		if len(sound) == 0 { // no restore needs it, so it stays away
			continue
		}
		altered := slices.Clone(sound)
		altered[len(altered)/4] ^= 1
		for _, harmed := range [][]byte{nil, sound[:len(sound)-1], altered, append(slices.Clone(sound), 0)} {
			files.Swap(name, harmed)
			s.exits(1, "ebb backup verify %s/b", url).says(url + "/" + name)
			s.exits(1, "ebb init --restore %s/b", url).says(url + "/" + name)
		}
		harmedFiles++
		files.Swap(name, sound)
	}
	if harmedFiles != 10 { // the catalog, three manifests, the records, the erasures, and four files of data
		t.Fatalf("harmed %d files of %q", harmedFiles, files.Names())
	}
	s.timesOutSaying("has not joined a cluster", "ebb get a --timeout 500ms")
	s.run("ebb init --restore %s/b >&2; ebb scan --all --json", url).has("value", "2 3")
}

// Each backup after a loss starts a chain. The last of those is sound, and holds the same moment as all the damaged ones.
func TestAChainThatHasLostAFileIsReplacedAndPassedOver(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, old := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	good := s.run("ebb put k good --json").field("at")
	s.run("ebb put k bad; ebb backup run $ROOT/b")
	for _, harm := range []string{"rm $(grep -l good data/$full/$full/*)", "truncate -s -1 data/$full/$full/*", "rm manifests/$full/$full"} {
		s.run("ebb backup run $ROOT/b; ebb backup run $ROOT/b; cd $ROOT/b; full=$(ls data | tail -1); %s", harm)
		s.exits(1, "ebb backup verify $ROOT/b --latest")
		s.run("ebb backup run $ROOT/b && ebb backup verify $ROOT/b --latest")
	}
	s.run("ls $ROOT/b/data | wc -l").says("4")
	s.run("ebb restore $ROOT/b --key k --at %s --yes >&2 && ebb get k", good).prints("good\n")
	old.Stop()

	s, _ = startWithRoot(t, root, devcluster.Options{Unformed: true})
	s.run("ebb init --restore $ROOT/b --at %s >&2 && ebb get k", good).prints("good\n")
}
