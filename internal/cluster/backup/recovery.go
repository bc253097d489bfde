package backup

import (
	"context"
	"errors"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/check"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
)

// unconfirmedKey exists from a recovery of the meta range until an operator has named the cluster's destinations.
// Only the lost nodes may have known of one, and an erasure would miss it.
const unconfirmedKey = "backup/unconfirmed"

var errUnconfirmed = errors.New("an operator, since a recovery may have lost the URL of some backups; name them all with `ebb ranges confirm backups`")

// Readings returns the backup's records for a meta range that is being rebuilt. Those of rewinds have been set back to the time of its data.
func (p *Plan) Readings() []meta.Reading {
	withData := meta.SettingsReading(p.Source.At, p.Settings, p.Inheritance.Doubts)
	exported := meta.Reading{At: p.UsersAt, Whole: append(meta.ExportedWhole(), freeze.BackedUp, check.BackedUp)}
	for _, r := range p.Inheritance.Records {
		to := &exported
		for _, prefix := range rewind.BackedUp() {
			if strings.HasPrefix(string(r.Key), prefix) {
				to = &withData
			}
		}
		to.Records = append(to.Records, r)
	}
	return []meta.Reading{withData, exported}
}

// Rebuild has erasures wait for ConfirmDestinations. url is the one that the recovery was given, or empty.
func Rebuild(b *meta.Rebuilding, url string) {
	if b.Tx.Put(unconfirmedKey, nil); url != "" {
		noteDestination(b.Tx, url)
	}
}

// ConfirmDestinations takes an operator's word that the cluster has none but those on record, and some more.
func ConfirmDestinations(tx *meta.Tx, urls []string) {
	tx.Delete(unconfirmedKey)
	for _, url := range urls {
		noteDestination(tx, url)
	}
}

func noteDestination(tx *meta.Tx, url string) {
	url = pb.BackupURL(url)
	tx.Put(usedKey(url), []byte(url))
}

// TellAllOfErasures is TellOfErasures, but also fails while the cluster may have destinations that it does not know.
func (j *Jobs) TellAllOfErasures(ctx context.Context) error {
	unconfirmed, err := j.cfg.Meta.Get(ctx, unconfirmedKey) // first, since a confirmation adds to the destinations
	if err == nil {
		err = j.TellOfErasures(ctx)
	}
	if err == nil && unconfirmed.At != 0 {
		return errUnconfirmed
	}
	return err
}

// Unconfirmed returns the problem of a cluster that waits for ConfirmDestinations.
func (j *Jobs) Unconfirmed(ctx context.Context) ([]*pb.Problem, error) {
	if e, err := j.cfg.Meta.Get(ctx, unconfirmedKey); err != nil || e.At == 0 {
		return nil, err
	}
	return []*pb.Problem{{Kind: pb.Problem_BACKUPS_UNCONFIRMED, Message: "erasures and the expiry of backups wait for " + errUnconfirmed.Error()}}, nil
}

// CheckErasures refuses a destination whose list has keys that the cluster serves, as when a recovery has lost their erasure.
// No restore from there would give what has been written to them since, and only an operator may give that up.
func CheckErasures(ctx context.Context, db *meta.DB, url string, listed []*pb.Erasure) error {
	if len(listed) == 0 {
		return nil
	}
	own, err := db.Erasures(ctx, 0) // after the list was read, or it could have a newer one
	if err != nil {
		return err
	}
	hidden := keys.OfErasures(own)
	for _, e := range listed {
		if open := keys.Subtract(e.Spans, hidden); len(open) > 0 {
			return pb.Errorf(pb.Code_CONFLICT, "the backups at %s list an erasure of the keys %s (%q) that the cluster has lost, so no restore from there gives those keys; "+
				"save what you need of any later writes to them and repeat `ebb erase`, or else back up to another URL", url, keys.Format(open[0]), e.Reason)
		}
	}
	return nil
}
