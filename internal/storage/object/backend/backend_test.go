package backend

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(root, below string, keys Credentials) object.Store {
	url, _, _ := strings.Cut(root, "?")
	return must(must(Roots([]string{root}, keys))(url + "/" + below))
}

func realS3(t *testing.T) (root string, keys Credentials) {
	if root = os.Getenv("EBB_TEST_S3_ROOT"); root == "" {
		t.Skip("needs an S3 server: run it under scripts/with-seaweedfs")
	}
	return root, Credentials{os.Getenv(AccessKeyVariable), os.Getenv(SecretKeyVariable)}
}

func TestMemory(t *testing.T) { testStore(t, new(objecttest.Memory).Through(nil)) }
func TestFolder(t *testing.T) {
	root := t.TempDir()
	must(0, object.MarkRoot(root))
	testStore(t, open(root, "a b/c", Credentials{}))
}

//ci:s3
func TestS3(t *testing.T) {
	root, keys := realS3(t)
	testStore(t, open(root, rand.Text(), keys))
}

func testStore(t *testing.T, s object.Store) {
	ctx, large := t.Context(), make([]byte, 2*partBytes+1000)
	must(rand.Read(large))
	w := must(s.Create(ctx, "d/e/large"))
	for piece := range slices.Chunk(large, 1<<20) {
		must(0, w.Write(piece))
	}
	if _, err := s.Read(ctx, "d/e/large", 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("before its commit, reading a file gave %v", err)
	}
	must(0, w.Commit())
	w.Abort()
	size := int64(len(large))
	for _, r := range [][2]int64{{0, 1}, {0, 1 << 30}, {partBytes - 5, 10}, {size - 3, 10}, {size, 1}, {size + 9, 1}} {
		if got := must(s.Read(ctx, "d/e/large", r[0], r[1])); !bytes.Equal(got, large[min(r[0], size):min(r[0]+r[1], size)]) {
			t.Errorf("reading %d bytes at %d gave %d others", r[1], r[0], len(got))
		}
	}

	for _, name := range []string{"d/small", "dd/other"} {
		must(0, object.Put(ctx, s, name, []byte("first")))
		must(0, object.Put(ctx, s, name, []byte("second")))
	}
	w = must(s.Create(ctx, "d/small"))
	must(0, w.Write(large))
	w.Abort()
	if got := must(s.Read(ctx, "d/small", 0, 100)); string(got) != "second" {
		t.Errorf("after an abort the file holds %q", got)
	}
	if got := must(s.List(ctx, "d")); !slices.Equal(got, []string{"e", "small"}) {
		t.Errorf("listed %q", got)
	}

	must(0, s.RemoveAll(ctx, "d"))
	must(0, s.RemoveAll(ctx, "never"))
	if _, err := s.Read(ctx, "d/e/large", 0, 1); !errors.Is(err, fs.ErrNotExist) || len(must(s.List(ctx, "never"))) > 0 || len(must(s.List(ctx, "dd"))) != 1 {
		t.Errorf("RemoveAll removed too much or too little: %v", err)
	}
	ended, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := s.List(ended, "dd"); err == nil {
		t.Error("a listing that was cut short passed for a whole one")
	}
}

//ci:s3
func TestS3RefusalsAreFinal(t *testing.T) {
	root, keys := realS3(t)
	wrong := open(root, "x", Credentials{keys.AccessKey, "wrong"})
	if err := object.Put(t.Context(), wrong, "f", []byte("x")); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("a wrong secret gave %v", err)
	}
}

func TestAStalledS3EndsWithTheContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=id/") || r.URL.Path != "/bucket/p/x/f" {
			t.Errorf("got a request for %s with %q", r.URL, r.Header.Get("Authorization"))
		}
		cancel()
		<-r.Context().Done()
	}))
	defer server.Close()
	if _, err := open("s3://bucket/p?endpoint="+server.URL, "x", Credentials{"id", "secret"}).Read(ctx, "f", 0, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestBadRootsAreRefused(t *testing.T) {
	const endpoint = "?endpoint=http://127.0.0.1:1"
	for _, root := range []string{"", "relative", "file://host/x", "s3://bucket", "s3://bucket?endpoint=127.0.0.1", "s3://id:hunter2@bucket" + endpoint, "s3://bucket" + endpoint + "&secret=hunter2"} {
		if _, err := Roots([]string{root}, Credentials{"id", "secret"}); !pb.Is(err, pb.Code_INVALID) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", root, err)
		}
	}
	if _, err := Roots([]string{"s3://bucket" + endpoint}, Credentials{}); err == nil || !strings.Contains(err.Error(), SecretKeyVariable) {
		t.Errorf("without credentials: %v", err)
	}
}

func TestNothingIsWrittenOutsideARoot(t *testing.T) {
	root, outside := filepath.Join(t.TempDir(), "root"), t.TempDir()
	opener := must(Roots([]string{root}, Credentials{}))
	for _, url := range []string{outside, root + "x", root + "/../x", root + "/a/../../x", root + "//a", root + "/a?b", "root", "s3://root"} {
		if _, err := opener(url); !pb.Is(err, pb.Code_INVALID) {
			t.Errorf("%q: %v", url, err)
		}
	}
	put := func(url, name string) error { return object.Put(t.Context(), must(opener(url)), name, nil) }
	if err := put(root+"/a", "f"); !errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with the root missing: %v", err)
	}
	must(0, errors.Join(object.MarkRoot(root), os.Symlink(outside, root+"/link")))
	if put(root+"/link", "f") == nil || put(root+"/a", "../f") == nil || len(must(os.ReadDir(outside))) > 0 {
		t.Error("a file was written outside its store")
	}
}

func TestPathThroughAFileOrOutOfTheRootIsRefusedForGood(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	if err := errors.Join(object.MarkRoot(root), os.WriteFile(filepath.Join(root, "file"), nil, 0o600),
		os.Symlink(outside, filepath.Join(root, "out")), os.Symlink("loop", filepath.Join(root, "loop"))); err != nil {
		t.Fatal(err)
	}
	for _, below := range []string{"file", "file/more", "out", "out/more", "loop", strings.Repeat("n", 300)} {
		store := folder{root: root, below: below}
		_, listing := store.List(t.Context(), "claims")
		_, reading := store.Read(t.Context(), "catalog", 0, 1)
		for _, err := range []error{object.Put(t.Context(), store, "claims/1", nil), listing, reading} {
			if !errors.Is(err, fs.ErrPermission) {
				t.Errorf("under %.20s a call gave %v, which would be tried again", below, err)
			}
		}
	}
}

func TestOnlyAFirstWriteNeedsTheRootsMark(t *testing.T) {
	root := t.TempDir()
	store := open(root, "billing", Credentials{})
	err := object.Put(t.Context(), store, "claims/1", nil)
	if !errors.Is(err, fs.ErrPermission) || !strings.Contains(err.Error(), filepath.Join(root, object.RootMark)) || len(must(os.ReadDir(root))) > 0 {
		t.Errorf("a write to a bare mount point gave %v", err)
	}
	must(0, errors.Join(object.MarkRoot(root), object.Put(t.Context(), store, "claims/1", nil), os.Remove(filepath.Join(root, object.RootMark))))
	must(0, object.Put(t.Context(), object.Requiring(store, "claims"), "catalog", nil))
}
