package node

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/kv/store"
)

// load is the filling of a founder's store from a backup.
//
// Only memory says that it has finished. The folder is still an empty node's until its identity is written,
// so a node that restarts before then discards the store and loads it again.
type load struct {
	backup.Loader
	cluster uint64
	cancel  context.CancelFunc
	ended   sched.Signal
	// outcome is nil until it has ended.
	outcome atomic.Pointer[error]
}

// result says whether the load has ended, and how. A nil load has not.
func (l *load) result() (ended bool, _ error) {
	if l == nil || l.outcome.Load() == nil {
		return false, nil
	}
	return true, *l.outcome.Load()
}

// loadReplicas serves Bootstrap's step LOAD. It begins the work unless that has been done, and says how far it is.
func (n *Node) loadReplicas(ctx context.Context, b *pb.Bootstrap, ranges []*pb.Range) (*pb.RestoreProgress, error) {
	replicas := uint64(len(b.Ranges))
	return sched.WithLock(ctx, n.entering, func() (*pb.RestoreProgress, error) {
		if m := n.member.Load(); m != nil && m.cluster != b.Cluster {
			return nil, cameSecond(n.taken(m))
		} else if m != nil {
			return &pb.RestoreProgress{Done: true, Replicas: replicas, ReplicasDone: replicas}, nil
		}
		l := n.restores.load
		ended, err := l.result()
		// A failure is news only to the try that began the load. By the next, the operator may have replaced the damaged file.
		if l == nil || l.cluster != b.Cluster || err != nil && l.Source.Attempt != b.Restore.GetAttempt() {
			if err := n.checkFree(ctx, b.Cluster); err != nil {
				return nil, cameSecond(err)
			}
			return &pb.RestoreProgress{Replicas: replicas}, n.beginLoad((&pb.Bootstrap{Cluster: b.Cluster, Restore: b.Restore, Ranges: ranges}).CloneVT())
		}
		progress := l.Progress()
		progress.Done, progress.Replicas = ended, replicas
		return progress, err
	})
}

func (n *Node) beginLoad(b *pb.Bootstrap) error {
	cfg := n.cfg
	from, err := backup.Open(cfg.Runtime, cfg.Backups, b.Restore.GetUrl())
	if err != nil {
		return err
	}
	if err := n.emptyStore(); err != nil {
		return err
	}
	ctx, cancel := cfg.Runtime.WithCancel(n.ctx)
	l := &load{Loader: backup.Loader{From: from, Source: b.Restore, Version: b.Settings.GetVersion()}, cluster: b.Cluster, cancel: cancel, ended: cfg.Runtime.NewSignal()}
	n.restores.load = l
	n.tasks.Go(func() {
		defer l.ended.Notify()
		defer cancel()
		err := l.Load(ctx, store.Config{
			Runtime: cfg.Runtime, FS: cfg.FS, Dir: n.folder.path(storeFolder), Logger: cfg.Logger, Memory: cfg.Memory, Tuning: cfg.Tuning, Simulated: cfg.Simulated, Fatal: cfg.Fatal,
		}, b.Ranges)
		if err != nil {
			cfg.Logger.Warn("loading the backup has failed", "error", err)
			err = errors.Join(err, n.folder.emptyStore())
		}
		l.outcome.Store(&err)
	})
	return nil
}

// emptyStore stops any load, and leaves an empty folder for the store. The caller holds entering.
func (n *Node) emptyStore() error {
	if l := n.restores.load; l != nil {
		l.cancel()
		l.ended.Wait(context.Background(), sched.Forever)
		n.restores.load = nil
	}
	return n.folder.emptyStore()
}

// createStore returns the function with which a node that enters a cluster makes its store: one with empty replicas of some ranges.
func (n *Node) createStore(ranges []*pb.Range) func() error {
	return func() error {
		if err := n.emptyStore(); err != nil {
			return err
		}
		return store.Bootstrap(n.cfg.FS, n.folder.path(storeFolder), ranges)
	}
}

// errStillLoading makes the leader of a restore ask again.
var errStillLoading = pb.Errorf(pb.Code_UNAVAILABLE, "it is still loading its replicas from the backup")

// useLoadedStore is createStore for the founder of a restored cluster. It only checks that the store is there.
func (n *Node) useLoadedStore(cluster uint64) func() error {
	return func() error {
		if ended, err := n.restores.load.result(); !ended || err != nil || n.restores.load.cluster != cluster {
			return errStillLoading
		}
		return nil
	}
}
