package devtest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// AwaitRunRecord waits until a running node has listed so many replicas in its run record. Only those rejoin by it after a kill.
func AwaitRunRecord(t testing.TB, runDir, dataDir string, replicas int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		listed, err := countListed(runDir, dataDir)
		if listed >= replicas {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the run record of %s lists %d of %d replicas (%v)", dataDir, listed, replicas, err)
		}
	}
}

// countListed opens a copy of the record, since the node has locked its own.
func countListed(runDir, dataDir string) (int, error) {
	path, err := runrecord.Path(runDir, dataDir)
	if err != nil {
		return 0, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	copyDir, err := os.MkdirTemp(runDir, "copy")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(copyDir)
	if err := os.WriteFile(filepath.Join(copyDir, filepath.Base(path)), data, 0o600); err != nil {
		return 0, err
	}
	record, err := runrecord.Open(copyDir, dataDir)
	if err != nil {
		return 0, err
	}
	defer record.Close()
	var listed pb.CleanStop
	if err := listed.UnmarshalVT(record.Load(runrecord.Replicas)); err != nil || listed.Incarnation != record.Counters().Incarnation.Load() {
		return 0, err
	}
	return len(listed.Replicas), nil
}
