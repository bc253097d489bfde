package drill

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	replicas = 3
	pinTTL   = time.Hour
	// shortRetention is the longest window that the drill waits out.
	shortRetention = 5 * time.Minute
)

// pin returns the present, which stays readable until unpin however short the retention is.
func (d *drill) pin(ctx context.Context) (at client.Timestamp, unpin func(), err error) {
	return d.pinAs(ctx, fmt.Sprintf("drill-%d", d.Seed), 0)
}

// pinAs is pin under a name, of a time that is still readable. 0 is the present.
func (d *drill) pinAs(ctx context.Context, name string, from client.Timestamp) (at client.Timestamp, unpin func(), err error) {
	at, err = team.Lead(ctx, d.team, func() (client.Timestamp, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute) // outlasts a failover, whatever the requests' timeout
		defer cancel()
		now, err := d.Client.Now(ctx)
		if now = cmp.Or(from, now); err == nil {
			_, err = d.Client.Pin(ctx, name, []client.Span{d.everything()}, now, pinTTL)
		}
		return now, err
	})
	return at, func() {
		if d.team.Leads() {
			_ = d.Client.Unpin(context.WithoutCancel(ctx), name) // it expires anyway
		}
	}, err
}

// checksums reads every key as of one time from each replica in turn. If the retention window is
// short, all readings but the first wait until that time has left it.
func (d *drill) checksums(ctx context.Context) error {
	d.enter(report.Checksum)
	at, unpin, err := d.pin(ctx)
	if err != nil {
		return err
	}
	defer unpin()
	outside := false
	for replica := 1; replica <= replicas; replica++ {
		if replica == 2 {
			if outside, err = team.Lead(ctx, d.team, func() (bool, error) { return d.outliveWindow(ctx, at) }); err != nil {
				return err
			}
		}
		sum, err := d.checksum(ctx, at, replica)
		if err != nil {
			return err
		}
		sum.OutsideWindow = outside
		d.report.Checksums = append(d.report.Checksums, sum)
		d.tell("Replica %d of every range has %s as of %v, with checksum %s, in %s.", replica, text.Count(sum.Rows, "key"), at, sum.Checksum, report.Duration(sum.Seconds))
	}
	return d.team.Meet(ctx) // before the pin goes
}

func (d *drill) outliveWindow(ctx context.Context, at client.Timestamp) (outside bool, err error) {
	policy, err := d.Client.Policy(ctx)
	if err != nil || policy.Retention > shortRetention {
		return false, err
	}
	d.tell("Waiting for %v to leave the retention window of %v.", at, policy.Retention)
	for deadline := time.Now().Add(2*policy.Retention + time.Minute); time.Now().Before(deadline); {
		if policy, err := d.Client.Policy(ctx); err == nil && policy.Horizon > at {
			return true, nil
		}
		if err := traffic.Sleep(ctx, 500*time.Millisecond); err != nil {
			return false, err
		}
	}
	return false, fmt.Errorf("the retention horizon has not passed %v", at)
}

// checksum reads and judges every key as of a time. Its seconds include the judging.
func (d *drill) checksum(ctx context.Context, at client.Timestamp, replica int) (report.Sum, error) {
	start := time.Now()
	part := []dataset.Interval{d.data.Fixed().Part(d.Worker, d.Workers), d.data.Issued(d.Worker)}
	digest, err := d.examine(ctx, d.rows("every key", dataset.Any, part, client.ScanOptions{At: at, Replica: replica}))
	return report.Sum{
		At: int64(at), Replica: replica, Rows: digest.Count, Checksum: fmt.Sprintf("%016x", digest.Sum), Seconds: report.Seconds(time.Since(start)),
	}, err
}

// verifyEverything ends every run, so that a lost write shows even if no request read its key again.
func (d *drill) verifyEverything(ctx context.Context) error {
	defer d.Progress(func() string { return "verifying every key" })()
	at, unpin, err := d.pin(ctx)
	if err != nil {
		return fmt.Errorf("the final check: %w", err)
	}
	defer unpin()
	newest := d.record.Newest()
	d.record.Check(int64(at) >= newest, "now is %d, below an acknowledged write at %d", at, newest)
	sum, err := d.checksum(ctx, at, 0)
	if err != nil {
		return err
	}
	if err := (Teller{&d.record.Balances, d.store.Client}).ReadAll(ctx); err != nil {
		return fmt.Errorf("the final check of the balances: %w", err)
	}
	d.report.Checksums = append(d.report.Checksums, sum)
	d.tell("Traffic has stopped. Checked all %s.", text.Count(sum.Rows, "key"))
	return d.team.Meet(ctx)
}
