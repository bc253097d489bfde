package backup

import (
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// No chain is deleted until a later one has been read whole and found sound, since a store can alter a file and keep its size.
// That may take hours, so it runs in the background, and outlives the backup that began it.

// freshFor is how long after its end a reading vouches for its chain.
const freshFor = 10 * time.Second

// reading is that of the chain that ends with last.
type reading struct {
	last *pb.BackupID
	// outcome is nil until it has ended, at the monotonic time endedAt.
	outcome atomic.Pointer[error]
	endedAt time.Duration
	ended   sched.Signal
}

// soundBackup returns a backup whose chain has just been read whole, or nil if there is none yet.
// If the latest chain is damaged, it sets c.damaged.
func (c *coordinator) soundBackup(found contents, wait bool) *pb.BackupID {
	latest := found.byAge()[0]
	for c.damaged.chain != latest.Full && c.ctx.Err() == nil {
		r := c.read(latest)
		outcome := r.outcome.Load()
		if outcome == nil {
			if !wait {
				break
			}
			r.ended.Wait(c.ctx, time.Second)
			continue
		}
		c.readings.CompareAndDelete(c.url, r)
		switch err := *outcome; {
		case err == nil && c.rt.Mono()-r.endedAt > freshFor:
		case err == nil:
			return r.last
		case isDamage(err):
			c.log.Warn("expired backups are kept, since a later one cannot be restored", "cause", err)
			c.damaged.chain, c.damaged.cause = r.last.Full, err
		default:
			c.log.Warn("expired backups are kept, since a later one could not be read", "cause", err)
			return nil
		}
	}
	return nil
}

// read returns the node's reading of the URL. If there is none, it begins one.
func (c *coordinator) read(last *pb.BackupID) *reading {
	r, to, ctx := &reading{last: last.CloneVT(), ended: c.rt.NewSignal()}, c.to, c.Context()
	if earlier, ok := c.readings.LoadOrStore(c.url, r); ok {
		return earlier.(*reading)
	}
	c.Spawn(func() {
		err := to.verifyChain(ctx, r.last)
		r.endedAt = c.rt.Mono()
		r.outcome.Store(&err)
		if r.ended.Notify(); err == nil {
			c.hasten(c.url)
		}
	})
	return r
}

// hasRead reports whether the outcome of a reading waits to be taken.
func (c *coordinator) hasRead() bool {
	r, ok := c.readings.Load(c.url)
	return ok && r.(*reading).outcome.Load() != nil
}

// hasten has a schedule take its next backup now, while a reading is fresh.
func (j *Jobs) hasten(url string) {
	ctx, cancel := j.rt.WithTimeout(j.Context(), metaTimeout)
	defer cancel()
	_ = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error { // if this fails, the next backup has the chain read again
		record, err := getJob(tx, url)
		if err == nil && record.Every > 0 {
			record.Requested++
			tx.PutMessage(jobKey(url), record)
		}
		return err
	})
}
