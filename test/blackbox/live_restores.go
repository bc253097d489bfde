package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Beside the keys that are judged, the local cluster keeps damaging some keys in three ranges, and restoring them from its
// backups through every fault. Every other restore has to race a writer.
const (
	restorablePrefix = "restorable/"
	restorableKeys   = 30
	damagePause      = 2 * time.Millisecond
)

var restorable = []client.Span{client.Prefix([]byte(restorablePrefix))}

func restorableKey(i int) []byte { return fmt.Appendf(nil, "%s%02d", restorablePrefix, i) }

// startRestoring makes one restore after another. Its result waits for the last, so the cluster should have healed.
func (r *runner) startRestoring(ctx context.Context) (finish func() error) {
	return r.repeat(ctx, "live restores", func(number int) error {
		ctx, cancel := context.WithTimeout(ctx, r.round+2*r.patience)
		defer cancel()
		if err := r.damageAndRestore(ctx, number); err != nil {
			return fmt.Errorf("live restore %d: %w", number, err)
		}
		return nil
	})
}

func (r *runner) damageAndRestore(ctx context.Context, number int) error {
	random := rand.New(rand.NewPCG(r.seed, uint64(number)))
	err := persist(ctx, func() error { return r.admin.Split(ctx, restorableKey(restorableKeys/3*(1+number%2))) })
	if err != nil {
		return err
	}
	plan, want, err := r.backedUpMoment(ctx, random)
	if err != nil {
		return err
	}
	var pin client.Pin // for the checks, which may have to outwait a fault
	if err := persist(ctx, func() (err error) {
		if pin, err = r.admin.Pin(ctx, fmt.Sprint("restorable-", random.Uint64()), restorable, client.AsOfNow, r.round+2*r.patience); err == nil {
			_, err = r.damage(ctx, random, restorableKeys)
		}
		return err
	}); err != nil {
		return err
	}
	racing, stop := context.WithCancel(ctx)
	go func() {
		for ; number%2 == 0 && racing.Err() == nil; time.Sleep(damagePause) {
			_, _ = r.damage(racing, random, 1) // the restore must be right whichever of these commit
		}
	}()
	var done client.Rewind
	token := client.NewToken()
	err = persist(ctx, func() (err error) {
		done, err = r.admin.Fixes().Run(ctx, client.FixPlan{Spans: restorable, Restore: &plan, At: pin.At, Token: token})
		return err
	})
	if stop(); err == nil {
		err = persist(ctx, func() error { return r.checkRestored(ctx, done, want) })
	}
	_ = r.admin.Unpin(ctx, pin.Name) // or else it expires
	return err
}

// damage changes or deletes some of the keys.
func (r *runner) damage(ctx context.Context, random *rand.Rand, keys int) (client.Timestamp, error) {
	var txn client.Txn
	for _, i := range random.Perm(restorableKeys)[:keys] {
		write := client.Put(restorableKey(i), fmt.Append(nil, random.Uint64()))
		if random.IntN(3) == 0 {
			write = client.Delete(restorableKey(i))
		}
		txn.Then = append(txn.Then, write)
	}
	result, err := r.admin.Txn(ctx, txn)
	return result.At, err
}

// backedUpMoment writes the keys, and returns their rows and a plan to restore those once the backups have them.
func (r *runner) backedUpMoment(ctx context.Context, random *rand.Rand) (plan client.Restoration, rows map[string]string, err error) {
	plan = client.Restoration{URL: r.backupURL}
	err = persist(ctx, func() (err error) {
		if rows == nil {
			if plan.At, err = r.damage(ctx, random, restorableKeys/2); err == nil {
				rows, err = r.restorableRows(ctx, plan.At)
			}
			if err != nil && !errors.Is(err, client.ErrTooOld) {
				return err
			}
		}
		jobs, err := r.admin.BackupJobs(ctx)
		if len(jobs) == 1 && jobs[0].Chain.From > plan.At { // a new chain has begun since
			rows = nil
		}
		if err == nil && (rows == nil || len(jobs) != 1 || jobs[0].Chain.To < plan.At) {
			err = fmt.Errorf("%w: no backup has the moment %d yet", client.ErrUnavailable, plan.At)
		}
		return err
	})
	return plan, rows, err
}

func (r *runner) restorableRows(ctx context.Context, at client.Timestamp) (map[string]string, error) {
	rows := map[string]string{}
	for row, err := range r.admin.Scan(ctx, restorable, client.ScanOptions{At: at}).All() {
		if err != nil {
			return nil, err
		}
		rows[string(row.Key)] = string(row.Value)
	}
	return rows, nil
}

// checkRestored wants the backup's rows as of the restore's timestamp, and none of its versions just before.
func (r *runner) checkRestored(ctx context.Context, done client.Rewind, want map[string]string) error {
	if got, err := r.restorableRows(ctx, done.At); err != nil {
		return err
	} else if !maps.Equal(got, want) {
		return fmt.Errorf("%s left %v as of %d, and the backup's moment %d had %v", done.Tag(), got, done.At, done.Fix.Plan.Restore.At, want)
	}
	for row, err := range r.admin.Scan(ctx, restorable, client.ScanOptions{At: done.At - 1}).All() {
		if err != nil {
			return err
		} else if row.Tag == done.Tag() {
			return fmt.Errorf("%s wrote %s before its timestamp", done.Tag(), row.Key)
		}
	}
	return nil
}
