package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// restoreSlowCopy leaves a machine stopped, with one part of its store from before "k" was overwritten and the log then turned over.
func (l *lab) restoreSlowCopy(m *machine, c *client.Client, early string) {
	l.stop(m)
	before := l.copyDisk(m)
	l.start(m)
	l.put(c, "k", "newest")
	for i := range 200 {
		l.put(c, fmt.Sprint("filler", i%5), strings.Repeat("x", 1<<10))
	}
	l.driver.Sleep(2 * time.Second)
	l.stop(m)
	part := "data/store/" + early
	l.must(m.disk.RemoveAll(part))
	_, err := vfs.Clone(before, m.disk, part, part)
	l.must(err)
}

func TestSoleVoterRefusesDataFromBeforeItsLog(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{SingleNode: true}, "k")
		l.restoreSlowCopy(machines[0], c, "data")
		for range 2 { // a refusal keeps the evidence
			err := l.boot(machines[0])
			l.check(err != nil && strings.Contains(err.Error(), replica.ErrMisfit.Error()), "the start ends with %v", err)
		}
	})
}

func TestSoleVoterServesDataFromAfterItsLog(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{SingleNode: true}, "k")
		l.restoreSlowCopy(machines[0], c, "raft")
		l.start(machines[0])
		l.expect(c, "k", "newest")
	})
}

func TestReplicaWithDataFromBeforeItsLogIsRebuilt(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.restoreSlowCopy(machines[0], c, "data")
		l.start(machines[0])
		l.healthy(c, active(3)...)
		l.stop(machines[1])
		l.expect(c, "k", "newest")
	})
}
