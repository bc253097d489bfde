package backup

import (
	"context"
	"fmt"
	"strconv"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// Only one cluster may ever write to a destination. A second would take the first one's files for leftovers
// and delete them, and a restore could give either cluster's data.

// errVanished keeps backups from starting afresh where a share should be mounted. Erasures would follow them there, and miss the share.
var errVanished = pb.Errorf(pb.Code_CONFLICT, "the cluster has used this URL before, but it is now empty, so the folder may have been moved or not be mounted; "+
	"if its backups are gone for good, stop any schedule and run `ebb backup forget` with the URL")

// looksUnused is also true of a share that is not mounted.
func (c contents) looksUnused() bool { return c.Cluster == 0 && c.newest() == nil }

// claim is Destination.claim for this cluster.
func (j *Jobs) claim(ctx context.Context, to Destination) (contents, error) {
	reading, cancel := j.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	used, err := j.cfg.Meta.List(reading, usedKey(to.url))
	if err != nil {
		return contents{}, err
	}
	return to.claim(ctx, j.cfg.Cluster, len(used) > 0, j.probe)
}

// claim returns the contents of a destination that a cluster may write to: one that has its backups, or that it was the first to use.
func (d Destination) claim(ctx context.Context, cluster uint64, usedBefore bool, probe func(context.Context, Destination) error) (contents, error) {
	c, err := d.contents(ctx)
	switch {
	case err != nil || c.Cluster == cluster:
		return c, err
	case usedBefore && c.looksUnused():
		return c, errVanished
	case c.newest() == nil:
		d.store = object.Requiring(d.store)
		// A claim in one node's bare mount point would make that pass for the share from then on.
		if c.Cluster, err = cluster, probe(ctx, d); err == nil {
			err = d.claimEmpty(ctx, cluster)
		}
		d.store = object.Requiring(d.store, claimFolder) // the catalog must go where the claim went
	default:
		c.Cluster, err = d.owner(ctx, c)
	}
	if err != nil {
		return c, err
	}
	if c.Cluster != cluster {
		return c, pb.Errorf(pb.Code_CONFLICT, "%v; use another path", d.foreign(c.Cluster, cluster))
	}
	return c, d.writeSealed(ctx, catalogFile, c)
}

// owner returns the cluster that some contents belong to, or 0 if they look unused.
func (d Destination) owner(ctx context.Context, c contents) (uint64, error) {
	if c.catalogDamage == nil || c.newest() == nil {
		return c.Cluster, nil
	}
	m, err := d.manifest(ctx, c.newest())
	return m.GetCluster(), err
}

// ownContents returns the contents of a destination, if that still belongs to a cluster. Another may have taken its URL since.
func (d Destination) ownContents(ctx context.Context, cluster uint64) (contents, error) {
	c, err := d.contents(ctx)
	if err == nil {
		c.Cluster, err = d.owner(ctx, c)
	}
	switch {
	case err != nil || c.Cluster == cluster:
		return c, err
	case c.looksUnused():
		return c, away{d.url}
	}
	return c, d.foreign(c.Cluster, cluster)
}

func (d Destination) foreign(owner, cluster uint64) error {
	return pb.Errorf(pb.Code_CONFLICT, "%s holds the backups of cluster %016x, and this is cluster %016x", d.url, owner, cluster)
}

// claimEmpty succeeds for at most one cluster, though the store has no locks. Each writes a file with its id, and only then
// looks for the others' files. Of two that try at once, at least one therefore sees the other. Both may be refused.
func (d Destination) claimEmpty(ctx context.Context, cluster uint64) error {
	// A cluster that is plainly second leaves no file, which would only get in the first one's way.
	if err := d.checkNoOtherClaim(ctx, cluster); err != nil {
		return err
	}
	name := fmt.Sprintf("%s/%016x", claimFolder, cluster)
	if err := d.put(ctx, name, nil); err != nil {
		return err
	}
	return d.checkNoOtherClaim(ctx, cluster)
}

func (d Destination) checkNoOtherClaim(ctx context.Context, cluster uint64) error {
	names, err := d.list(ctx, claimFolder)
	for _, name := range names {
		if other, err := strconv.ParseUint(name, 16, 64); err == nil && len(name) == 16 && other != cluster {
			return pb.Errorf(pb.Code_CONFLICT, "cluster %016x has begun to back up to %s, and this is cluster %016x; use another path", other, d.url, cluster)
		}
	}
	return err
}
