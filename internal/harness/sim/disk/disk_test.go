package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPowerLossKeepsWhatWasSyncedAndSomeOfTheRest(t *testing.T) {
	d := New("raft")
	syncs := 0
	d.BeforeSync = func() { syncs++ }
	must(d.MkdirAll("raft", 0o700))
	for _, name := range []string{"raft/1", "other"} {
		f, err := d.Create(name, vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write([]byte("synced,"))
		must(err)
		must(f.SyncData())
		_, err = f.Write([]byte("ab"))
		must(err)
	}
	for _, name := range []string{"", "raft"} {
		dir, err := d.OpenDir(name)
		must(err)
		must(dir.Sync())
	}
	if syncs != 1 {
		t.Errorf("%d syncs were slow, want only the log's", syncs)
	}
	tails, rng := map[string]bool{}, rand.New(rand.NewPCG(1, 1))
	for range 200 {
		after := d.AfterPowerLoss(rng)
		log, _ := after.read("raft/1")
		other, _ := after.read("other")
		tail, ok := strings.CutPrefix(string(log), "synced,")
		if tails[tail] = true; !ok || string(other) != "synced," {
			t.Fatalf("left %q and %q", log, other)
		}
	}
	for _, want := range []string{"", "a", "ab", "\x00b"} {
		if !tails[want] {
			t.Errorf("the log never ended in %q", want)
		}
	}
}

func TestSectorsOfOneSyncAreLostInEveryCombination(t *testing.T) {
	seen, rng := map[string]bool{}, rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		left := someSectors(bytes.Repeat([]byte("o"), 128), bytes.Repeat([]byte("n"), 150), rng)
		seen[string(slices.Compact(left))] = true
	}
	want := []string{"n", "n\x00", "no\x00", "non", "o\x00", "on", "on\x00"}
	if got := slices.Sorted(maps.Keys(seen)); !slices.Equal(got, want) {
		t.Errorf("the runs of old, new and missing bytes were %q", got)
	}
}
