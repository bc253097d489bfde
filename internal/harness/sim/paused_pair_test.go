//go:build integration

package sim

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Only one of the pair acknowledges the write, and only one has a wall clock that disagrees.
func TestPausedPairKeepsItsDoubtWithoutEitherNode(t *testing.T) {
	t.Parallel()
	for mended := range 2 {
		for off := range 2 {
			t.Run(fmt.Sprintf("clock %d is mended and node %d stays off", mended, off), func(t *testing.T) {
				play(t, steady(3), func(c *cluster) {
					if err := c.writeInAPausedPair(mended, func(pair []*machine, heal func()) {
						date := c.dateNow() - 13_000_000
						c.onAll(pair, c.powerOff)
						heal()
						c.start(pair[1-off])
						c.driver.Sleep(15 * time.Second)
						if c.askingFirst(pair[1-off]).checkDate(date) == nil {
							c.fail("wrong time", "a date from before the write is accepted")
						}
					}); err != nil {
						c.fail("wrong time", "%v", err)
					}
				})
			})
		}
	}
}

// stopAPausedPairAtOnce is writeInAPausedPair, but the pair is powered off as soon as its write has been acknowledged.
// It returns an error if the date is accepted once all nodes but off are back.
func (c *cluster) stopAPausedPairAtOnce(mended, off int) (err error) {
	c.dateBeforeTrouble()
	pair := c.replicasOf("a")[:2]
	heal := c.separate(c.others(pair...), c.others(c.except(pair)...))
	c.driver.Sleep(5 * time.Second)
	c.mislead()
	defer c.pauseAndMend(pair, pair[1-mended:][:1])()
	c.driver.Sleep(c.world.Between(0, 3*time.Second))
	date := c.dateNow() - 10_000_000
	if c.write("a") > date {
		c.fail("scenario", "the write is not stamped early")
	}
	defer c.onAll(pair, c.powerOff)()
	heal()
	c.start(pair[1-off])
	c.driver.Sleep(15 * time.Second)
	if c.askingFirst(pair[1-off]).checkDate(date) == nil {
		return errors.New("a date from before the write is accepted")
	}
	return nil
}

func TestWriteWaitsUntilItsDoubtIsOnTwoDisks(t *testing.T) {
	t.Parallel()
	for off := range 2 {
		t.Run(fmt.Sprint("node ", off, " stays off"), func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				if err := c.stopAPausedPairAtOnce(0, off); err != nil {
					c.fail("wrong time", "%v", err)
				}
			})
		})
	}
}

func TestPausedPairOfFiveTakesNoWrite(t *testing.T) {
	t.Parallel()
	for mended := range 2 {
		t.Run(fmt.Sprint("clock ", mended), func(t *testing.T) {
			play(t, steady(5), func(c *cluster) {
				c.dateBeforeTrouble()
				pair := c.replicasOf("a")[:2]
				a := c.askingFirst(pair[0])
				defer c.separate(c.others(pair...), append(c.others(c.except(pair)...), a.address))()
				c.driver.Sleep(5 * time.Second)
				c.mislead()
				defer c.pauseAndMend(pair, pair[1-mended:][:1])()
				date := c.dateNow() - 10_000_000
				for range 3 {
					if a.put("", "a").Err == nil || a.checkDate(date) == nil {
						c.fail("wrong time", "the pair acknowledges a write, or accepts a date from its pause")
					}
				}
			})
		})
	}
}

// The one whose wall clock is put right sees that before the other can hear of it.
func TestPausedPairThatMeetsLateKeepsItsDoubt(t *testing.T) {
	t.Parallel()
	for mended := range 2 {
		t.Run(fmt.Sprint("clock ", mended), func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				c.dateBeforeTrouble()
				pair := c.replicasOf("a")[:2]
				heal := c.separate(c.others(pair...), c.others(c.except(pair)...))
				c.driver.Sleep(5 * time.Second)
				c.mislead()
				meet := c.isolate(pair[mended])
				mend := c.pauseAndMend(pair, pair[1-mended:][:1])
				c.driver.Sleep(3 * time.Second)
				meet()
				c.driver.Sleep(3 * time.Second)
				date := c.dateNow() - 10_000_000
				if c.write("a") > date {
					c.fail("scenario", "the write is not stamped early")
				}
				c.onAll(pair, c.powerOff)
				heal()
				mend()
				c.startAll()
				c.driver.Sleep(15 * time.Second)
				c.awaitAccepted(c.dateNow)
				c.requireRefused("once they are back", date)
			})
		})
	}
}

// leaveNoRoomFor makes the disks of machines too full for a small file of the data folder.
func (c *cluster) leaveNoRoomFor(file string, machines []*machine) (free func()) {
	var freed atomic.Bool
	for _, m := range machines {
		m.disk.NoRoom = func(name string) bool { return !freed.Load() && strings.HasPrefix(name, dataDir+"/"+file) }
		m.disk.NoRoomInPlace = m.disk.NoRoom
	}
	return func() { freed.Store(true) }
}

func TestWriteWaitsForASealThatTheSecondDiskRefuses(t *testing.T) {
	t.Parallel()
	for full := range 2 {
		t.Run(fmt.Sprint("disk ", full), func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				c.dateBeforeTrouble()
				pair := c.replicasOf("a")[:2]
				defer c.separate(c.others(pair...), c.others(c.except(pair)...))()
				free := c.leaveNoRoomFor("epoch", pair[full:][:1])
				c.driver.Sleep(5 * time.Second)
				c.mislead()
				defer c.pauseAndMend(pair, pair[full:][:1])()
				c.driver.Sleep(3 * time.Second)
				for _, key := range "abcdefghijklm" { // so that either node is asked first, and the other after it
					if c.admin.put("", string(key)).Err == nil {
						c.fail("wrong time", "a write of %c is acknowledged while only one disk has the undated epoch", key)
					}
				}
				free()
				// The first client has tried the third node meanwhile, and so is ahead of the pair's time.
				if err := c.askingFirst(pair[0]).put("", "a").Err; err != nil {
					c.fail("no progress", "once there is room: %v", err)
				}
			})
		})
	}
}

func TestFullDiskHidesNoStepOfTheClocks(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		left := c.leaveHalf("a")
		free := c.leaveNoRoomFor("epoch", left)
		c.stepEach(c.except(left[1:]), 30*time.Second)
		c.driver.Sleep(3 * time.Second)
		if c.admin.put("", "a").Err == nil {
			c.fail("wrong time", "a write is acknowledged while no disk has the undated epoch")
		}
		free()
		c.requireRefused("after the restart", c.hideByAFullStop("a", left[1]))
	})
}

// On a disk that another program keeps full, each of these writes costs a piece of the ballast.
func TestNoFileIsWrittenAgainWhileTimeSlews(t *testing.T) {
	play(t, steady(1), func(c *cluster) {
		var writes atomic.Int64
		c.machines[0].disk.NoRoom = func(name string) bool {
			if !strings.HasPrefix(name, dataDir+"/store") && !strings.HasPrefix(name, dataDir+"/cluster") {
				writes.Add(1)
			}
			return false
		}
		c.write("a")
		back := c.stepEach(c.machines, time.Minute)
		c.driver.Sleep(15 * time.Second)
		writes.Store(0)
		c.driver.Sleep(time.Minute)
		if n := writes.Load(); n > 2 {
			c.fail("scenario", "small files were written %d more times in a minute", n)
		}
		back()
	})
}
