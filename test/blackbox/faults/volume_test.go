//go:build long

package faults

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPowerLossDropsOnlyWhatWasNotSynced(t *testing.T) {
	volumes, err := NewVolumes(t.TempDir(), 1)
	if err != nil {
		t.Skip(err)
	}
	defer func() {
		if err := volumes.Unmount(); err != nil {
			t.Error(err)
		}
	}()
	v := volumes[0]
	name := filepath.Join(string(v), "file")
	f, err := os.Create(name)
	if err != nil {
		t.Fatal(err)
	}
	_, first := f.WriteString("kept, old")
	synced := f.Sync()
	_, second := f.WriteAt([]byte("new and longer"), 6)
	if err := errors.Join(first, synced, second, f.Close(), v.cutPower(), v.restorePower()); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(name); string(text) != "kept, old" {
		t.Errorf("the file holds %q: %v", text, err)
	}
}
