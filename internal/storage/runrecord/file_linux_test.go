package runrecord

import (
	"os"
	"testing"
	"time"
)

func memoryDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "ebb-test") //nolint:usetesting // it must be on a tmpfs
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func open(t *testing.T, dir, data string) *File {
	t.Helper()
	f, err := Open(dir, data)
	check(t, err)
	return f
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRecordLastsUntilItIsVoid(t *testing.T) {
	dir := memoryDir(t)
	f := open(t, dir, "data")
	f.Counters().Incarnation.Store(7)
	check(t, f.Save(Clocks, []byte("torn")))
	check(t, f.Save(Replicas, []byte("a long list")))
	check(t, f.Save(Replicas, []byte("a list")))
	_, err := f.file.WriteAt([]byte("w"), Clocks.offset()+headerBytes)
	check(t, err)
	if _, err := Open(dir, "data"); err == nil {
		t.Error("two processes can keep one record")
	}
	check(t, f.Close())

	f = open(t, dir, "./data")
	if incarnation, clocks, list := f.Counters().Incarnation.Load(), f.Load(Clocks), f.Load(Replicas); incarnation != 7 || clocks != nil || string(list) != "a list" {
		t.Errorf("the record has %d, %q and %q", incarnation, clocks, list)
	}
	f.Counters().Incarnation.Store(0)
	check(t, f.Close())
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAbandonedRecordIsRemoved(t *testing.T) {
	dir := memoryDir(t)
	f := open(t, dir, "gone")
	f.Counters().Incarnation.Store(7)
	check(t, f.Close())
	check(t, os.Chtimes(f.file.Name(), time.Time{}, time.Now().Add(-2*abandonedAfter)))
	check(t, open(t, dir, "data").Close())
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestUnsafeFoldersAreRefused(t *testing.T) {
	shared := memoryDir(t)
	check(t, os.Chmod(shared, 0o777))
	for _, dir := range []string{shared, t.TempDir()} {
		if _, err := Open(dir, "data"); err == nil && (dir == shared || !inMemory(dir)) {
			t.Errorf("%s was accepted", dir)
		}
	}
}
