package node_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Epochs, and so doubts, do not wait for the cluster version.
func TestStepDuringAnUpgradeLeavesADoubt(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.clusterHeldAt(2)
		before := l.put(c, "k", "good")
		l.driver.Sleep(5 * time.Second)
		for _, m := range machines {
			m.clock.Offset += 30 * time.Second
		}
		date := l.put(c, "k", "bad").Add(15 * time.Second)
		l.driver.Sleep(2 * time.Second)
		_, err := c.StepClock(ctx, 30*time.Second)
		l.must(err)
		l.upgrade(machines[2], nil)
		l.atVersion(c, pb.BuildVersions().Newest)
		l.within(15*time.Second, func() error { return c.CheckDate(ctx, l.put(c, "k", "later")) })
		l.refused(c.CheckDate(ctx, date), client.ErrClocksDisagree)
		l.must(c.CheckDate(ctx, before))
	})
}

// A restore by date goes by the doubts on record alone, so they must have the date from the start.
func TestDateThatClocksShowAfterAFastStartIsRefused(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "invoice")
		earlier := l.put(c, "invoice", "unpaid")
		l.driver.Sleep(20 * time.Second)
		l.stop(machines...)
		setWalls(machines, 9*time.Second)
		l.start(machines...)
		l.within(15*time.Second, func() error { return c.CheckDate(ctx, l.put(c, "invoice", "unpaid")) })
		setWalls(machines, 0)
		l.put(c, "invoice", "paid")
		date := client.Timestamp(l.driver.Wall().UnixMicro()).Add(2 * time.Second)

		policy, err := c.Policy(ctx)
		l.must(err)
		l.check(slices.ContainsFunc(policy.Doubts, func(d client.Doubt) bool { return d.Has(date) }), "%v is in none of %v", date, policy.Doubts)
		l.driver.Sleep(170 * time.Second)
		l.within(time.Minute, func() error { return c.CheckDate(ctx, l.put(c, "other", "later")) })
		l.refused(c.CheckDate(ctx, date), client.ErrClocksDisagree)
		l.must(c.CheckDate(ctx, earlier))
	})
}

func setWalls(machines []*machine, ahead time.Duration) {
	for _, m := range machines {
		m.clock.Offset = ahead
	}
}

func TestNotesOfAnEarlierReleaseBecomeDoubts(t *testing.T) {
	for _, name := range []string{"data/guessed", "data/doubted"} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				before, noted := l.put(c, "k", "good"), l.put(c, "k", "bad")
				l.stop(machines...)
				body, _ := (&pb.Doubt{From: int64(before)}).MarshalVT()
				note := append([]byte("ebb\x00\x02"), body...)
				file, err := machines[1].disk.Create(name, vfs.WriteCategoryUnspecified)
				l.must(err)
				_, err = file.Write(binary.BigEndian.AppendUint32(note, crc32.ChecksumIEEE(note)))
				l.must(errors.Join(err, file.Close()))
				l.start(machines...)
				l.within(15*time.Second, func() error {
					l.refused(c.CheckDate(ctx, noted), client.ErrClocksDisagree)
					return c.CheckDate(ctx, l.put(c, "k", "later"))
				})
				_, err = machines[1].disk.Stat(name)
				l.check(err != nil, "the note is still there")
				l.stop(machines[1])
				l.refused(c.CheckDate(ctx, noted), client.ErrClocksDisagree)
				l.must(c.CheckDate(ctx, before))
			})
		})
	}
}
