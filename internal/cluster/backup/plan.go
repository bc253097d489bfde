package backup

import (
	"bytes"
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
}

// Plan finds the backup that holds a moment, which is the latest if it is 0, and reads the cluster's records from it.
func (d Destination) Plan(ctx context.Context, at int64, byDate bool) (*Plan, error) {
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
	m, err := d.covering(ctx, found, at)
	if err != nil {
		return nil, err
	}
	latest, err := d.latestPresent(ctx, found)
	if err != nil {
		return nil, err
	}
	if byDate && slices.ContainsFunc(latest.Doubts, func(d *pb.Doubt) bool { return d.From <= at && (d.To == 0 || at <= d.To) }) {
		return nil, pb.Errorf(pb.Code_CONFLICT, "the old cluster's clocks may have been wrong at %s, so that date may name the wrong moment; give a timestamp", hlc.Format(at))
	}
	p := &Plan{
		Source:  &pb.RestoreSource{Url: d.url, Id: m.Id, At: at, Attempt: d.rt.Uint64(), Clock: max(latest.RecordsAt, found.byAge()[0].At)},
		Cluster: m.Cluster, Settings: m.Settings, UsersAt: latest.RecordsAt,
		Inheritance: meta.Inheritance{Began: m.Began, Doubts: latest.Doubts},
	}
	if p.Inheritance.Erasures, err = d.erasures(ctx, latest); err != nil {
		return nil, err
	}
	p.Source.Erased = keys.OfErasures(p.Inheritance.Erasures)
	full, err := d.manifest(ctx, &pb.BackupID{Full: m.Id.Full, At: m.Id.Full})
	if err != nil {
		return nil, err
	}
	p.Inheritance.From, p.Inheritance.HistoryOf = full.From, thresholdsOf(full).Of
	return p, d.inherit(ctx, p, m, latest)
}

// covering returns the first manifest that reaches a moment. It prefers the oldest chain, which has the most history before it.
func (d Destination) covering(ctx context.Context, found contents, at int64) (*pb.BackupManifest, error) {
	for _, newest := range found.Newest {
		if newest.At < at {
			continue
		}
		ats, err := d.timestamps(ctx, chainPath(manifestFolder, newest.Full))
		if err != nil {
			return nil, err
		}
		id := newest
		if i, _ := slices.BinarySearch(ats, at); i < len(ats) {
			id = &pb.BackupID{Full: newest.Full, At: ats[i]}
		}
		if m, err := d.manifest(ctx, id); err != nil || m.Chain.From <= at {
			return m, err
		}
	}
	chains, err := d.chains(ctx, found)
	if err != nil {
		return nil, err
	}
	var held []string
	for _, c := range chains[max(0, len(chains)-3):] {
		held = append(held, fmt.Sprintf("%s to %s", hlc.Format(c.From), hlc.Format(c.Newest.At)))
	}
	return nil, pb.Errorf(pb.Code_CONFLICT, "no backup at %s holds the moment %s; the latest hold %s", d.url, hlc.Format(at), strings.Join(held, ", and "))
}

// latestPresent returns the newest manifest that has not gone missing.
func (d Destination) latestPresent(ctx context.Context, found contents) (*pb.BackupManifest, error) {
	for _, newest := range found.byAge() {
		if ats, err := d.timestamps(ctx, chainPath(manifestFolder, newest.Full)); err != nil {
			return nil, err
		} else if len(ats) > 0 {
			return d.manifest(ctx, &pb.BackupID{Full: newest.Full, At: ats[len(ats)-1]})
		}
	}
	return d.manifest(ctx, found.newest())
}

// inherit gives a plan the records of one backup, but the users and the audit log of the latest. Going back in time must not
// bring back a token that was revoked, nor hide what was done.
func (d Destination) inherit(ctx context.Context, p *Plan, m, latest *pb.BackupManifest) error {
	records, err := d.records(ctx, m)
	if err != nil {
		return err
	}
	newer, err := d.records(ctx, latest)
	if err != nil {
		return err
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
		if meta.IsRecovery(r) {
			recovery := new(pb.Recovery)
			if err := pb.DecodeStored(recovery, r.Value); err != nil {
				return d.undecodable(m.Records.Name, err)
			} else if recovery.At > m.Id.At { // the data was read before the loss, and only the records after
				continue
			} else if err := p.inheritGaps(recovery); err != nil {
				return err
			} else if recovery.At > p.Source.At {
				continue
			}
		}
		if err := rewind.RestoreRecord(r, p.Source.At); err != nil {
			return d.undecodable(m.Records.Name, err)
		}
		p.Inheritance.Records = append(p.Inheritance.Records, r)
	}
	return nil
}

// inheritGaps has the restored ranges refuse the reads that the old cluster refused after a recovery. The restore is such a read itself.
func (p *Plan) inheritGaps(recovery *pb.Recovery) error {
	for _, r := range recovery.Ranges {
		if at := p.Source.At; at >= r.Gap.Until {
			p.Source.Gaps = append(p.Source.Gaps, r.Gap)
		} else if at > r.Gap.After {
			return pb.Errorf(pb.Code_CONFLICT, "%s; restore a moment before or after that", keys.InGap(r.Gap).Message)
		}
	}
	return nil
}

// UsedRecord returns the record by which the meta range knows to tell the plan's destination of erasures.
func (p *Plan) UsedRecord() *pb.MetaRecord {
	url := pb.BackupURL(p.Source.Url)
	return &pb.MetaRecord{Key: []byte(usedKey(url)), Value: []byte(url)}
}
