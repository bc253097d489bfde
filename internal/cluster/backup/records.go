package backup

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/check"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
)

const (
	// splitPrefix is followed by the first key of a range. The meta range has no such records. They are stored
	// with its own because they too seldom change, and a restored cluster starts with the same ranges.
	splitPrefix = "range-start/"
	// recordsTimeout is within the minute of history that the meta range keeps.
	recordsTimeout = 50 * time.Second
	recordsBlock   = 1 << 20
)

// addRecords completes a manifest with the cluster's own records. base is that of the backup before, or nil.
//
// It must come after the data has been read. A rewind is recorded as committed before any range shows it,
// so the records then have every rewind that the data has.
func (c *coordinator) addRecords(m, base *pb.BackupManifest, ranges []*pb.Range) error {
	policy, err := c.policy()
	if err != nil {
		return err
	}
	m.Settings, m.Began, m.Doubts = policy.Settings, policy.Began, policy.Doubts

	ctx, cancel := c.rt.WithTimeout(c.ctx, recordsTimeout)
	defer cancel()
	export, err := c.cfg.Meta.Export(ctx, append(rewind.BackedUp(), freeze.BackedUp, check.BackedUp, meta.SkippedTotal)...)
	if err != nil {
		return err
	}
	// A recovery may have brought users back since the settings were read.
	if policy, err = c.policy(); err != nil {
		return err
	} else if policy.Settings.UsersUnconfirmed {
		m.Settings = policy.Settings
	}
	splits := new(pb.BackupBlock)
	for _, r := range ranges[1:] {
		splits.Records = append(splits.Records, &pb.MetaRecord{Key: append([]byte(splitPrefix), r.Span.Start...)})
	}
	m.RecordsAt, m.RecordsFingerprint = export.At(), export.Fingerprint^xxhash.Sum64(encode(splits))
	if base != nil && base.RecordsFingerprint == m.RecordsFingerprint {
		m.Records = base.Records
		return nil
	}
	records, err := export.Records()
	if err != nil {
		return err
	}
	for _, r := range records { // an expression may quote an erased value until its purge
		if value := rewind.Unquoted(r.Key, r.Value, c.cfg.Erasures().GetEntries()); value != nil {
			r.Value = value
		}
	}
	w := c.to.newFile(ctx, m.Id, c.cfg.Node, c.cfg.Clock.Now())
	defer w.abort()
	for rest := slices.Concat(records, splits.Records); len(rest) > 0; {
		n := 0
		for size := 0; n < len(rest) && size < recordsBlock; n++ {
			size += rest[n].SizeVT()
		}
		if err := w.add(pb.BackupIndex_RECORDS, nil, &pb.BackupBlock{Records: rest[:n]}); err != nil {
			return err
		}
		rest = rest[n:]
	}
	m.Records, err = w.finish(nil)
	return err
}

// records reads what addRecords has written.
func (d Destination) records(ctx context.Context, m *pb.BackupManifest) (records []*pb.MetaRecord, _ error) {
	file, err := d.openFile(ctx, m.Records)
	if err != nil {
		return nil, err
	}
	err = file.eachBlock(ctx, everyBlock, func(block *pb.BackupBlock, _ int) error {
		records = append(records, block.CloneVT().Records...)
		return nil
	})
	return records, err
}
