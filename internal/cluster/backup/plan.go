package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
)

// Plan is what the node that leads a restore needs in order to found the new cluster.
type Plan struct {
	Cluster     uint64
	Source      *pb.RestoreSource
	Settings    *pb.Settings
	SplitKeys   [][]byte
	Inheritance meta.Inheritance
	// UsersAt is when the users were as they will be restored.
	UsersAt int64

	// around are the gaps in which its moment lies.
	around []*pb.Gap
	// unrestored are the times that earlier restores left out of the backup's cluster.
	unrestored []*pb.Unrestored
}

// Plan finds the backup that holds a moment, which is the latest if it is 0, and reads the cluster's records from it.
func (d Destination) Plan(ctx context.Context, at int64, byDate bool) (*Plan, error) {
	return d.PlanAfter(ctx, 0, at, byDate)
}

// PlanAfter is Plan for the chains whose full backup is later than a timestamp, as when a data file of that one has turned out to be damaged.
// It prefers the oldest, which has the most history, and passes over any in which it meets damage itself.
func (d Destination) PlanAfter(ctx context.Context, after, at int64, byDate bool) (*Plan, error) {
	found, err := d.contents(ctx)
	switch {
	case err != nil:
		return nil, err
	case found.catalogDamage != nil && (at == 0 || found.newest() == nil):
		return nil, pb.Errorf(pb.Code_CONFLICT, "%v, so the latest backup is not known; `ebb backup list` shows what is left, and --at restores a moment of that", found.catalogDamage)
	case found.newest() == nil:
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no backup at %s", d.url)
	case at == 0:
		at = found.byAge()[0].At
	}
	var damage error
	for _, newest := range found.Newest {
		if newest.Full <= after || newest.At < at {
			continue
		}
		if p, err := d.planFrom(ctx, found, newest, after, at, byDate); isDamage(err) {
			damage, after = cmp.Or(damage, err), cmp.Or(after, newest.Full)
		} else if p != nil || err != nil {
			return p, err
		}
	}
	if damage != nil {
		return nil, damage
	}
	return nil, d.notHeld(ctx, found, at)
}

// CheckLatest fails, before a whole restore has loaded anything, if the latest backup is not all there. Only an operator may settle for an earlier moment.
func (d Destination) CheckLatest(ctx context.Context) error {
	found, err := d.contents(ctx)
	if err != nil || found.catalogDamage != nil || found.newest() == nil { // Plan words these
		return err
	}
	chain, err := d.chain(ctx, found, found.byAge()[0])
	if chain.GetDamage() != "" {
		return pb.Errorf(pb.Code_CONFLICT, "%s, so the latest moment cannot be restored; `ebb backup list` shows what is left, and --at restores a moment of that", chain.Damage)
	}
	return err
}

// planFrom makes the plan from the chain that ends with newest. It returns nil if that begins after the moment,
// or may have another history than the chain that it would stand in for, if that is not 0.
func (d Destination) planFrom(ctx context.Context, found contents, newest *pb.BackupID, inPlaceOf, at int64, byDate bool) (*Plan, error) {
	m, err := d.covering(ctx, newest, at)
	if err != nil || m.Chain.From > at || inPlaceOf != 0 && cmp.Or(m.Chain.Continues, newest.Full) > inPlaceOf {
		return nil, err
	}
	latest, err := d.latestManifest(ctx, found)
	if err != nil {
		return nil, err
	}
	if byDate && slices.ContainsFunc(latest.Doubts, func(d *pb.Doubt) bool { return d.From <= at && (d.To == 0 || at <= d.To) }) {
		return nil, pb.Errorf(pb.Code_CONFLICT, "the old cluster's clocks may have been wrong at %s, so that date may name the wrong moment; give a timestamp", hlc.Format(at))
	}
	p := &Plan{
		Source:  &pb.RestoreSource{Url: d.url, Id: m.Id, At: at, Attempt: d.rt.Uint64(), Clock: max(latest.RecordsAt, found.byAge()[0].At)},
		Cluster: m.Cluster, Settings: m.Settings,
		Inheritance: meta.Inheritance{Began: m.Began, Doubts: latest.Doubts},
	}
	if p.Inheritance.Erasures, err = d.erasures(ctx, latest.Cluster, latest.Erasures); err != nil {
		return nil, err
	}
	p.Source.Erased = keys.OfErasures(p.Inheritance.Erasures)
	full, err := d.manifest(ctx, &pb.BackupID{Full: m.Id.Full, At: m.Id.Full})
	if err != nil {
		return nil, err
	}
	p.Inheritance.From, p.Inheritance.HistoryOf = full.From, thresholdsOf(full).Of
	var newer []*pb.MetaRecord
	latest, lostLater, err := d.latestUsable(ctx, found, m.Id, func(m *pb.BackupManifest) error {
		records, err := d.records(ctx, m)
		if err == nil {
			newer = records
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// With the latest records, a revocation may have been lost.
	lostLater = lostLater && slices.ContainsFunc(newer, meta.IsUser)
	p.UsersAt, p.Settings.UsersUnconfirmed = latest.RecordsAt, latest.Settings.UsersUnconfirmed || lostLater
	// The counters that were declared later have been drawn from later, too. A restore holds only those that it declares.
	if all, err := keys.ChangePrefixes(p.Settings.Counters, latest.Settings.Counters, nil, keys.CounterPrefixes); err == nil && len(all) > 0 {
		p.Settings.Counters, p.Settings.NoCounters = all, false
	}
	return p, d.inherit(ctx, p, m, latest, newer)
}

// covering returns the first manifest of a chain that reaches a moment.
func (d Destination) covering(ctx context.Context, newest *pb.BackupID, at int64) (*pb.BackupManifest, error) {
	ats, err := d.timestamps(ctx, chainPath(manifestFolder, newest.Full))
	if err != nil {
		return nil, err
	}
	if i, _ := slices.BinarySearch(ats, at); i < len(ats) {
		return d.manifest(ctx, &pb.BackupID{Full: newest.Full, At: ats[i]})
	}
	return d.manifest(ctx, newest)
}

// notHeld returns the error for a moment that no chain holds.
func (d Destination) notHeld(ctx context.Context, found contents, at int64) error {
	chains, err := d.chains(ctx, found)
	if err != nil {
		return err
	}
	var held []string
	for _, c := range chains[max(0, len(chains)-3):] {
		held = append(held, fmt.Sprintf("%s to %s", hlc.Format(c.From), hlc.Format(c.Newest.At)))
	}
	return pb.Errorf(pb.Code_CONFLICT, "no backup at %s holds the moment %s; the latest hold %s", d.url, hlc.Format(at), strings.Join(held, ", and "))
}

// latestUsable returns the manifest with the latest records that use accepts, from one backup on. It passes over damage,
// since a copy of a folder that is in use has manifests whose files it lacks, and reports whether it did. If nothing is left, that damage is its error.
//
// Records are read as a backup finishes. So a slow full backup has later ones than the increments that the chain before it got meanwhile.
func (d Destination) latestUsable(ctx context.Context, found contents, from *pb.BackupID, use func(*pb.BackupManifest) error) (latest *pb.BackupManifest, lostLater bool, _ error) {
	mayBeLater := func(full, at int64) bool { return at >= from.At || full > from.Full }
	var damage error
	for _, newest := range found.byAge() {
		if !mayBeLater(newest.Full, newest.At) {
			continue
		}
		ats, err := d.timestamps(ctx, chainPath(manifestFolder, newest.Full))
		if err != nil {
			return nil, false, err
		}
		if !slices.Contains(ats, newest.At) { // to name it as missing
			ats = append(ats, newest.At)
		}
		for i := len(ats) - 1; i >= 0 && mayBeLater(newest.Full, ats[i]); i-- {
			m, err := d.manifest(ctx, &pb.BackupID{Full: newest.Full, At: ats[i]})
			if err == nil && (latest == nil || m.RecordsAt > latest.RecordsAt) {
				if err = use(m); err == nil {
					latest, from = m, m.Id
				}
			}
			if err == nil {
				break
			} else if damage = cmp.Or(damage, err); !isDamage(err) {
				return nil, false, err
			}
		}
	}
	if latest == nil {
		return nil, false, damage
	}
	return latest, damage != nil, nil
}

// latestManifest returns the latest manifest that can be read.
func (d Destination) latestManifest(ctx context.Context, found contents) (*pb.BackupManifest, error) {
	latest, _, err := d.latestUsable(ctx, found, new(pb.BackupID), func(*pb.BackupManifest) error { return nil })
	return latest, err
}

// inherit gives a plan the records of one backup, but the users and the audit log of the latest. Going back in time must not
// bring back a token that was revoked, nor hide what was done.
func (d Destination) inherit(ctx context.Context, p *Plan, m, latest *pb.BackupManifest, newer []*pb.MetaRecord) error {
	records, err := d.records(ctx, m)
	if err != nil {
		return err
	}
	records, err = rewind.AddLater(records, newer)
	if err = cmp.Or(err, meta.DisownPins(records, newer)); err != nil {
		return d.undecodable(latest.Records.Name, err)
	}
	fromLatest := func(r *pb.MetaRecord) bool { return meta.IsUser(r) || meta.IsAudit(r) }
	newer = slices.DeleteFunc(newer, func(r *pb.MetaRecord) bool { return !fromLatest(r) })
	for _, r := range slices.Concat(slices.DeleteFunc(records, fromLatest), newer) {
		if key, ok := bytes.CutPrefix(r.Key, []byte(splitPrefix)); ok {
			p.SplitKeys = append(p.SplitKeys, key)
			continue
		}
		if bytes.HasPrefix(r.Key, []byte(freeze.BackedUp)) {
			f := new(pb.Freeze)
			if err := pb.DecodeStored(f, r.Value); err != nil {
				return d.undecodable(m.Records.Name, err)
			} else if f.Released {
				continue
			}
			p.Source.Freezes = append(p.Source.Freezes, f)
		}
		if meta.IsUnrestored(r) {
			u := new(pb.Unrestored)
			if err := pb.DecodeStored(u, r.Value); err != nil {
				return d.undecodable(m.Records.Name, err)
			}
			p.unrestored = append(p.unrestored, u)
		}
		if meta.IsRecovery(r) {
			recovery := new(pb.Recovery)
			if err := pb.DecodeStored(recovery, r.Value); err != nil {
				return d.undecodable(m.Records.Name, err)
			} else if recovery.At > m.Id.At { // the data was read before the loss, and only the records after
				continue
			} else if p.inheritGaps(recovery); recovery.At > p.Source.At {
				continue
			}
		}
		if err := rewind.RestoreRecord(r, p.Source.At, p.Inheritance.Erasures); err != nil {
			return d.undecodable(m.Records.Name, err)
		}
		p.Inheritance.Records = append(p.Inheritance.Records, r)
	}
	return nil
}

// CheckExact refuses to restore some keys as of a moment that a recovery or an earlier restore lost, as the old cluster refused to read them.
func (p *Plan) CheckExact(spans ...*pb.Span) error {
	if err := (&pb.Policy{Unrestored: p.unrestored}).CheckRestored(p.Source.At); err != nil {
		return pb.Errorf(pb.Code_CONFLICT, "in these backups %s; restore a moment before or after those", pb.AsError(err).Message)
	}
	for _, gap := range p.around {
		if len(keys.Overlapping(spans, gap.Span)) > 0 {
			return pb.Errorf(pb.Code_CONFLICT, "%s; restore a moment before or after that", keys.InGap(gap).Message)
		}
	}
	return nil
}

// inheritGaps has the restored ranges refuse the reads that the old cluster refused after a recovery.
func (p *Plan) inheritGaps(recovery *pb.Recovery) {
	for _, r := range recovery.Ranges {
		if at := p.Source.At; at >= r.Gap.Until {
			p.Source.Gaps = append(p.Source.Gaps, r.Gap)
		} else if at > r.Gap.After {
			p.around = append(p.around, r.Gap)
		}
	}
}
