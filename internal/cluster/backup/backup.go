// Package backup copies a cluster's history to storage outside it, and fills a new cluster from such a copy.
//
// A backup is an ordinary read of every version up to one timestamp, so it is consistent for the same reasons as any read
// of the past. A full backup has all the history that the cluster retains. An increment has what was committed since the backup before:
//
//	time      from          full.at        at        at
//	           |--- history ---|-- incr. --|-- incr. --|
//	           |<-------- can be restored to -------->|
//
// Nodes write the data files, and the coordinator then writes a manifest that lists them with their checksums. A backup exists
// once its manifest does. No data file's name is ever used twice, and each manifest is a true statement about an interval
// of time, whoever wrote it. So a node that wakes from a pause and finishes old work can do no harm, and the store needs no locks.
//
// destination.go and file.go are the format. jobs.go, coordinator.go, begin.go and copy.go run a backup, and write.go is each node's part.
// claim.go keeps other clusters out, chain_check.go looks for lost files, and expire.go deletes the old backups that holds.go lets go.
// plan.go decides what a restore needs, and load.go is each founder's part. inspect.go lists and verifies.
// For a restore into a running cluster, find.go and rows.go read some spans as of a moment, and live_restores.go records the progress.
// history_files.go and history.go search the backups for old writes.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/object"
)

const (
	// storeTimeout bounds the first try of a call to the store, and doubles for each of storeTries.
	storeTimeout = 5 * time.Second
	storeTries   = 5
	storePause   = 200 * time.Millisecond
)

// damage says that a file of a backup is missing, or is not as it was written.
type damage struct {
	file, how string
}

const missing = "is missing"

func (d damage) Error() string { return fmt.Sprintf("the backup's file %s %s", d.file, d.how) }

// Unwrap gives it a code with which nobody tries again.
func (d damage) Unwrap() error { return pb.Errorf(pb.Code_CONFLICT, "%s", d.Error()) }

func isDamage(err error) bool {
	_, ok := errors.AsType[damage](err)
	return ok
}

func isMissing(err error) bool {
	d, _ := errors.AsType[damage](err)
	return d.how == missing
}

// away says that the folder at a URL holds no trace of a backup.
type away struct{ url string }

func (a away) Error() string {
	return fmt.Sprintf("there are no backups at %s, so %v", a.url, object.ErrAway)
}

// Unwrap gives it a code with which only a schedule tries again.
func (a away) Unwrap() error { return pb.Errorf(pb.Code_CONFLICT, "%s", a.Error()) }

func isAway(err error) bool {
	_, ok := errors.AsType[away](err)
	return ok
}

// failure words an error of the store about a file, and gives it a code. nil stays nil.
func (d Destination) failure(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, object.ErrAway):
		return away{d.url}
	case errors.Is(err, fs.ErrNotExist):
		return d.damaged(name, missing)
	case errors.Is(err, fs.ErrPermission):
		return pb.Errorf(pb.Code_CONFLICT, "%s/%s: %v", d.url, name, err)
	}
	return pb.Errorf(pb.Code_UNAVAILABLE, "%s/%s: %v", d.url, name, err)
}

func (d Destination) damaged(name, how string) error { return damage{d.url + "/" + name, how} }

// retry repeats a call to the store about a file, while it fails or stalls in a way that may pass.
func retry[T any](ctx context.Context, d Destination, name string, call func(context.Context) (T, error)) (T, error) {
	for try := 0; ; try++ {
		bounded, cancel := d.rt.WithTimeout(ctx, storeTimeout<<min(try, storeTries))
		result, err := call(bounded)
		cancel()
		err = d.failure(name, err)
		again := d.patience.outlasts(err) || try+1 < storeTries
		if !pb.Is(err, pb.Code_UNAVAILABLE) || !again || !sched.Sleep(ctx, d.rt, storePause<<min(try, storeTries)) {
			return result, err
		}
	}
}

// Final reports whether an error will stay until an operator does something.
func Final(err error) bool {
	return pb.Is(err, pb.Code_INVALID) || pb.Is(err, pb.Code_CONFLICT) || pb.Is(err, pb.Code_LIMIT)
}
