package meta

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Secondary indexes are declared in the settings, which every node hears of and every backup keeps.

// Indexes returns the declarations, which may be nil.
func (db *DB) Indexes(ctx context.Context) (*pb.SecondaryIndexes, error) {
	settings, err := db.AlwaysLeave(ctx)
	return settings.GetIndexes(), err
}

// AddIndex declares an index, unless the same one is there. It returns what is stored.
func (db *DB) AddIndex(ctx context.Context, wanted *pb.SecondaryIndex) (*pb.SecondaryIndex, error) {
	stored := new(pb.SecondaryIndex)
	return stored, db.Once(ctx, stored, func(tx *Tx) error {
		return tx.changeIndexes(func(all *pb.SecondaryIndexes) (changed bool, _ error) {
			i, found := slices.BinarySearchFunc(all.Indexes, wanted.Name, func(x *pb.SecondaryIndex, name string) int { return cmp.Compare(x.Name, name) })
			stored.Name, stored.Spans, stored.On, stored.Id = wanted.Name, wanted.Spans, wanted.On, all.Edition+1
			switch {
			case found && (all.Indexes[i].On != wanted.On || len(keys.Subtract(wanted.Spans, all.Indexes[i].Spans))+len(keys.Subtract(all.Indexes[i].Spans, wanted.Spans)) > 0):
				return false, pb.Errorf(pb.Code_CONFLICT, "there is an index %s with other keys or another expression; choose another name, or drop it first", wanted.Name)
			case found:
				stored.Id = all.Indexes[i].Id
				return false, nil
			case len(all.Indexes) >= keys.MaxIndexes:
				return false, pb.Errorf(pb.Code_LIMIT, "a cluster may have %d indexes; drop one first", keys.MaxIndexes)
			}
			all.Indexes = slices.Insert(all.Indexes, i, stored)
			return true, nil
		})
	})
}

// DropIndex removes a declaration.
func (db *DB) DropIndex(ctx context.Context, drop *pb.DropIndex) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		return tx.changeIndexes(func(all *pb.SecondaryIndexes) (changed bool, _ error) {
			i := slices.IndexFunc(all.Indexes, func(x *pb.SecondaryIndex) bool { return x.Name == drop.Name })
			switch {
			case i < 0 || !keys.SeesIndex(drop.Rights, all.Indexes[i]):
				return false, keys.ErrNoIndex(drop.Name)
			case drop.Rights != nil && len(keys.Subtract(all.Indexes[i].Spans, drop.Rights.Administers)) > 0:
				return false, pb.Errorf(pb.Code_DENIED, "dropping the index %s needs the admin right over all of its keys", drop.Name)
			}
			all.Indexes = slices.Delete(all.Indexes, i, i+1)
			return true, nil
		})
	})
}

func (tx *Tx) changeIndexes(change func(*pb.SecondaryIndexes) (changed bool, _ error)) error {
	e, err := tx.Get(settingsKey)
	settings, undecodable := Decode[pb.Settings](e)
	if err := cmp.Or(err, undecodable); err != nil {
		return err
	} else if err := (&pb.Policy{Settings: settings}).Require(pb.GateIndexes, "an index"); err != nil {
		return err
	}
	settings.Indexes = cmp.Or(settings.Indexes, new(pb.SecondaryIndexes))
	changed, err := change(settings.Indexes)
	if changed {
		settings.Indexes.Edition++
		tx.PutMessage(settingsKey, settings)
	}
	return err
}
