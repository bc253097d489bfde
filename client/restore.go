package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The calls in this file work with nodes that have no cluster, since that is all there may be after a disaster.

// One request verifies at most so many files, and takes no more once it has so many bytes.
const verifiedFiles, verifiedBytes = 64, 256 << 20

// RestoreOptions describes a cluster that starts with a backup's data.
type RestoreOptions struct {
	// The backup's ranges and settings are the defaults. SplitKeys are added to its own.
	InitOptions
	// At is the moment to restore, or 0 for the latest.
	At Timestamp
	// AtIsDate says that At was read from a wall clock. It is then refused if the old cluster's time may have been wrong.
	AtIsDate bool
	// Progress, if set, is called about twice a second.
	Progress func(Restored)
}

// Restored describes a restore, finished or not.
type Restored struct {
	// The cluster has the data as of At, with its history since From, and the users as of UsersAt.
	At, From, UsersAt      Timestamp
	Replicas, ReplicasDone int
	// Bytes is what the nodes together have read.
	Bytes uint64
	// Trouble, if set, is why some node is waiting for the store.
	Trouble string
}

// Restore is Init for a cluster that starts with the data of the backups at a URL. It returns when that serves.
//
// The client's timeout bounds each request and not the wait. If ctx ends the restore goes on, and the same call follows it again.
// If a file is missing or damaged, the error is ErrConflict and names it, and the nodes stay empty.
// It is ErrConflict too if they have a cluster. If that was restored, the result says to when.
func (c *Client) Restore(ctx context.Context, url string, opts RestoreOptions) (Restored, error) {
	if len(opts.Addresses) == 0 {
		opts.Addresses = c.endpoints
	}
	req := &pb.Request{Op: &pb.Request_Restore{Restore: &pb.Restore{
		Url: url, At: int64(opts.At), ByDate: opts.AtIsDate,
		Init: &pb.Init{Addresses: opts.Addresses, SplitKeys: opts.SplitKeys, Settings: opts.Settings.wire(), Nodes: opts.Nodes, Call: c.rt.Uint64()},
	}}}
	// Two nodes might choose different founders, so one is picked, and no other is ever asked.
	_, leader, err := c.rescue().askAmong(ctx, c.router.Expand(ctx, c.endpoints), &pb.Request{Op: &pb.Request_Hello{Hello: new(pb.Hello)}})
	for err == nil {
		var resp *pb.Response
		resp, _, err = c.rescue().askAmong(ctx, []string{leader}, req)
		p := resp.GetRestoreProgress()
		restored := Restored{
			Timestamp(p.GetAt()), Timestamp(p.GetFrom()), Timestamp(p.GetUsersAt()), int(p.GetReplicas()), int(p.GetReplicasDone()), p.GetBytes(), p.GetTrouble(),
		}
		switch {
		case p.GetDone() && p.Earlier:
			return restored, errorf(ErrConflict, "the cluster is already initialized, so nothing was changed: an earlier restore has finished, with the data as of %s", hlc.Format(p.At))
		case p.GetDone():
			return restored, nil
		case outOfTouch(err) || err != nil && ctx.Err() != nil:
			err = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the restore may be going on at %s; repeat this to follow it: %v", leader, err)
		case err == nil && opts.Progress != nil:
			opts.Progress(restored)
		}
	}
	return Restored{}, failure(ctx, err)
}

func outOfTouch(err error) bool {
	return pb.Is(err, pb.Code_UNREACHABLE) || pb.Is(err, pb.Code_INTERRUPTED) || pb.Is(err, pb.Code_OVERLOADED)
}

// askAmong sends a request to addresses in turn until one answers, and says which. It begins no try after the client's timeout.
func (c rescuer) askAmong(ctx context.Context, addresses []string, req *pb.Request) (*pb.Response, string, error) {
	if err := kinds.Check(req); err != nil {
		return nil, "", err
	}
	for i, deadline := 0, c.rt.Mono()+c.timeout; ; i++ {
		address := addresses[i%len(addresses)]
		resp, err := c.router.Address(ctx, address, req)
		if !outOfTouch(err) || c.rt.Mono() > deadline && i+1 >= len(addresses) || !sched.Sleep(ctx, c.rt, initPause) {
			return resp, address, err
		}
	}
}

func (c rescuer) inspectBackup(ctx context.Context, addresses []string, what *pb.InspectBackup) (*pb.BackupInspection, error) {
	resp, _, err := c.askAmong(ctx, addresses, &pb.Request{Op: &pb.Request_InspectBackup{InspectBackup: what}})
	return resp.GetBackupInspection(), failure(ctx, err)
}

func (c rescuer) listChains(ctx context.Context, url string) (*pb.BackupInspection, error) {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	found, err := c.inspectBackup(ctx, c.router.Expand(ctx, c.endpoints), &pb.InspectBackup{Url: url})
	if err == nil && len(found.GetChains())+len(found.GetDamage()) == 0 {
		return nil, errorf(ErrNotFound, "there is no backup at %s", url)
	}
	return found, err
}

// Backups is what a destination holds.
type Backups struct {
	// Chains has the oldest first.
	Chains []BackupChain
	// Damage has a sentence for each file that was found missing, cut short or altered.
	Damage []string
	// Files and Bytes are what VerifyBackups has read.
	Files int
	Bytes uint64
}

func backupsOf(found *pb.BackupInspection) Backups {
	b := Backups{Chains: each(found.GetChains(), backupChainOf), Damage: found.GetDamage()}
	for _, chain := range b.Chains {
		if chain.Damage != "" {
			b.Damage = append(b.Damage, chain.Damage)
		}
	}
	return b
}

// ListBackups says which moments the backups at a URL can restore. It reads little, and so finds little of any damage.
func (c *Client) ListBackups(ctx context.Context, url string) (Backups, error) {
	found, err := c.rescue().listChains(ctx, url)
	return backupsOf(found), err
}

// VerifyOptions are those of VerifyBackups.
type VerifyOptions struct {
	// Latest leaves out every chain but the one that restores the latest moment.
	Latest bool
	// Progress, if set, is told the bytes that have been read, and about how many there are.
	Progress func(read, total uint64)
}

// VerifyBackups has the nodes read every file of the backups at a URL, and check it. If it finds damage, the error is ErrConflict
// and the result lists the files. The client's timeout does not bound it.
func (c *Client) VerifyBackups(ctx context.Context, url string, opts VerifyOptions) (Backups, error) {
	found, err := c.rescue().listChains(ctx, url)
	if err != nil {
		return Backups{}, err
	}
	if opts.Latest && len(found.Chains) > 0 {
		latest := slices.MaxFunc(found.Chains, func(a, b *pb.BackupChain) int {
			return cmp.Compare(max(a.Newest.GetAt(), a.Newest.GetFull()), max(b.Newest.GetAt(), b.Newest.GetFull()))
		})
		found.Chains = []*pb.BackupChain{latest}
	}
	v := &verification{Client: c, url: url, progress: opts.Progress, found: backupsOf(found), seeds: c.router.Expand(ctx, c.endpoints), nodes: found.Nodes}
	if len(v.nodes) == 0 {
		v.nodes = v.seeds
	}
	for _, chain := range found.Chains {
		v.total += chain.Bytes
	}
	for _, chain := range slices.Backward(found.Chains) {
		known := len(v.found.Damage)
		if err := v.chain(ctx, chain.Newest); err != nil {
			return v.found, err
		}
		if full := Timestamp(chain.Newest.GetFull()); len(v.found.Damage) > known && v.hasExpired(ctx, full) {
			v.found.Damage = v.found.Damage[:known]
			v.found.Chains = slices.DeleteFunc(v.found.Chains, func(c BackupChain) bool { return c.Full == full })
		}
	}
	if len(v.found.Chains)+len(v.found.Damage) == 0 { // all have expired, so nothing has been verified
		return c.VerifyBackups(ctx, url, opts)
	}
	if damage := v.found.Damage; len(damage) > 1 {
		err = errorf(ErrConflict, "%s, and %d more are damaged", damage[0], len(damage)-1)
	} else if len(damage) == 1 {
		err = errorf(ErrConflict, "%s", damage[0])
	}
	return v.found, err
}

// verification is one call of VerifyBackups.
type verification struct {
	*Client
	url string
	// The nodes share the work. The seeds stand in for any that this client cannot reach.
	nodes, seeds []string
	total        uint64
	progress     func(read, total uint64)

	mu    sync.Mutex
	found Backups
}

// hasExpired reports whether a chain has been deleted on purpose since it was listed. One that is lost stays in the catalog.
func (v *verification) hasExpired(ctx context.Context, full Timestamp) bool {
	now, err := v.ListBackups(ctx, v.url)
	return err == nil && len(now.Damage) == 0 && full < now.Chains[0].Full
}

// chain verifies a backup and all that it rests on.
func (v *verification) chain(ctx context.Context, id *pb.BackupID) error {
	for records := ""; id.GetAt() != 0; {
		found, err := v.rescue().inspectBackup(ctx, v.seeds, &pb.InspectBackup{Url: v.url, Manifest: id})
		m := found.GetManifest()
		if v.found.Damage = append(v.found.Damage, found.GetDamage()...); m == nil {
			return err
		}
		if v.found.Files++; m.Records.GetName() != records {
			records, m.Files = m.Records.GetName(), append(m.Files, m.Records)
		}
		if err := v.files(ctx, slices.DeleteFunc(m.Files, func(f *pb.BackupFile) bool { return f.GetName() == "" })); err != nil || id.IsFull() {
			return err
		}
		id = &pb.BackupID{Full: id.Full, At: m.From}
	}
	return nil
}

func (v *verification) files(ctx context.Context, files []*pb.BackupFile) (failed error) {
	most := min(verifiedFiles, len(files)/len(v.nodes)+1)
	sched.Parallel(v.rt, len(v.nodes), len(v.nodes), func(node int) {
		v.mu.Lock()
		defer v.mu.Unlock()
		for len(files) > 0 && failed == nil {
			n, size := 0, uint64(0)
			for ; n < min(len(files), most) && size < verifiedBytes; n++ {
				size += files[n].Size
			}
			batch := files[:n]
			files = files[n:]
			v.mu.Unlock()
			found, err := v.rescue().inspectBackup(ctx, append([]string{v.nodes[node]}, v.seeds...), &pb.InspectBackup{Url: v.url, Verify: batch})
			v.mu.Lock()
			failed, v.found.Damage = cmp.Or(failed, err), append(v.found.Damage, found.GetDamage()...)
			if v.found.Files, v.found.Bytes = v.found.Files+n, v.found.Bytes+size; v.progress != nil {
				v.progress(v.found.Bytes, max(v.total, v.found.Bytes))
			}
		}
	})
	return failed
}
