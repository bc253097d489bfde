package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// Once the nodes have purged some erasures, the meta range's leader has them go through every data file at each destination.
// It goes by listings and not by manifests, so it also reaches the backups that were given up, or have half expired.
// No file's safety rests on there being one coordinator. The record only saves work, and says what is done.

const (
	purgePrefix     = "backup/purge/"     // + a destination's id: a pb.BackupPurge
	forgottenPrefix = "backup/forgotten/" // the same, as it was when the destination was forgotten

	// One request takes files until it has so many, or so many bytes. Progress is recorded after purgeBatches for each node.
	purgedFiles, simulatedPurgedFiles, purgedBytes, purgeBatches = 256, 8, 128 << 20, 4
	// A request has fileTimeout, and a second more for each slowestPurge bytes.
	slowestPurge      = 4 << 20
	longestPurgePause = time.Minute
	sparedFor         = 5 * time.Minute
)

// dataFileName matches a data file's name, alone or at the start of a leftover's.
var dataFileName = regexp.MustCompile(`^(` + dataFolder + `/\d+/\d+/\d+-[0-9a-f]{16})(\..*` + regexp.QuoteMeta(object.Unfinished) + `|\` + stagedMark + `.*/.*)?$`)

func purgeKey(prefix, url string) string { return fmt.Sprintf("%s%016x", prefix, idOf(url)) }

func getPurge(tx *meta.Tx, prefix, url string) (_ *pb.BackupPurge, storedAt int64, _ error) {
	e, err := tx.Get(purgeKey(prefix, url))
	if err != nil {
		return nil, 0, err
	}
	record, err := meta.Decode[pb.BackupPurge](e)
	if err == nil {
		record.Url = url
	}
	return record, e.At, err
}

// forgetPurge keeps a destination's record only so that the erasures which it lacks can name it.
func forgetPurge(tx *meta.Tx, url string) error {
	record, _, err := getPurge(tx, purgePrefix, url)
	_, earlier, earlierErr := getPurge(tx, forgottenPrefix, url)
	if tx.Delete(purgeKey(purgePrefix, url)); earlier == 0 {
		tx.PutMessage(purgeKey(forgottenPrefix, url), &pb.BackupPurge{Url: url, Purged: record.GetPurged()})
	}
	return cmp.Or(err, earlierErr)
}

// SourceRecord returns the record by which a restored cluster knows that it never purges the backups that it came from.
func (p *Plan) SourceRecord() *pb.MetaRecord {
	return &pb.MetaRecord{Key: []byte(purgeKey(forgottenPrefix, p.Source.Url)), Value: encode(&pb.BackupPurge{Url: p.Source.Url})}
}

// purges returns the record of each destination that the cluster knows, and whether it may have others.
func purges(tx *meta.Tx) (records []*pb.BackupPurge, unconfirmed bool, _ error) {
	used, err := tx.List(usedPrefix)
	for i := 0; i < len(used) && err == nil; i++ {
		records = append(records, nil)
		records[i], _, err = getPurge(tx, purgePrefix, string(used[i].Value))
	}
	if err != nil {
		return nil, false, err
	}
	e, err := tx.Get(unconfirmedKey)
	return records, e.At != 0, err
}

// DescribePurges says of those erasures that the nodes have purged how far the backups have been.
func (j *Jobs) DescribePurges(ctx context.Context, erasures []*pb.Erasure) error {
	if !slices.ContainsFunc(erasures, func(e *pb.Erasure) bool { return e.PurgedAt != 0 }) {
		return nil
	}
	var records, forgotten []*pb.BackupPurge
	var unconfirmed bool
	err := j.cfg.Meta.View(ctx, func(tx *meta.Tx) (err error) {
		entries, err := tx.List(forgottenPrefix)
		if err == nil {
			forgotten, err = meta.DecodeAll[pb.BackupPurge](entries)
		}
		if err == nil {
			records, unconfirmed, err = purges(tx)
		}
		return err
	})
	for _, e := range erasures {
		if err != nil || e.PurgedAt == 0 {
			continue
		}
		lacks := func(r *pb.BackupPurge) bool { return r.Purged < e.PurgedAt }
		switch i := slices.IndexFunc(records, lacks); {
		case unconfirmed:
			e.WaitingFor = errUnconfirmed.Error()
		case i < 0:
			e.BackupsPurged = true
		case !j.cfg.Policy().Allows(pb.GateBackupPurge):
			e.WaitingFor = "every node to be upgraded, before the backups are purged"
		default:
			e.WaitingFor = describePurge(records[i])
		}
		for _, r := range forgotten {
			if lacks(r) {
				e.UnpurgedBackups = append(e.UnpurgedBackups, r.Url)
			}
		}
	}
	return err
}

func describePurge(r *pb.BackupPurge) string {
	what := "the backups at " + r.Url
	if round := r.Round; round.GetChains() > 0 && !round.Stuck {
		what += fmt.Sprintf(", %d%% through chain %d of %d", round.Percent, round.Chain, round.Chains)
	}
	if r.Error != "" {
		what += ": " + r.Error
	}
	return what
}

// AdoptPurges is a duty of the meta range's leader. It coordinates the purge of every destination that needs one.
func (j *Jobs) AdoptPurges(ctx context.Context) error {
	if !j.cfg.Policy().Allows(pb.GateBackupPurge) {
		return nil
	}
	var taken []*pb.BackupPurge
	err := j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		records, unconfirmed, err := purges(tx)
		taken = slices.DeleteFunc(records, func(r *pb.BackupPurge) bool {
			_, running := j.purging.Load(r.Url)
			return running || unconfirmed || r.Round == nil && r.Purged >= j.cfg.Erasures().GetPurgedAt()
		})
		for _, r := range taken {
			r.Takeovers = max(r.Takeovers+1, uint64(tx.Now())) // the time tells it from that of a record which was deleted
			tx.PutMessage(purgeKey(purgePrefix, r.Url), r)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, r := range taken {
		j.purging.Store(r.Url, true)
		j.Spawn((&purge{Jobs: j, ctx: j.Context(), record: r}).run)
	}
	return nil
}

// purge coordinates one round at one destination.
type purge struct {
	*Jobs
	ctx context.Context
	to  Destination
	// record is what is true so far, which the meta range may lack.
	record *pb.BackupPurge
	// spared has, for each node that has failed in this attempt, the monotonic time until which it gets no work.
	spared map[uint32]time.Duration
	// setbacks counts the attempts since it last got further.
	setbacks int
}

func (p *purge) run() {
	defer p.purging.Delete(p.record.Url)
	for ; p.ctx.Err() == nil; p.setbacks++ {
		err := p.attempt()
		if err == nil || errors.Is(err, errReplaced) {
			return
		}
		if p.record.Error = shortened(err); errors.Is(p.save(nil), errReplaced) {
			return
		}
		sched.Sleep(p.ctx, p.rt, sched.Jitter(p.rt, min(storePause<<min(p.setbacks, 16), longestPurgePause)))
	}
}

// save stores the record, and makes any other change, if the purge is still this coordinator's.
func (p *purge) save(also func(*meta.Tx) error) error {
	ctx, cancel := p.rt.WithTimeout(p.ctx, metaTimeout)
	defer cancel()
	return p.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		if stored, _, err := getPurge(tx, purgePrefix, p.record.Url); err != nil || stored.Takeovers != p.record.Takeovers {
			return cmp.Or(err, errReplaced)
		}
		if tx.PutMessage(purgeKey(purgePrefix, p.record.Url), p.record); also != nil {
			return also(tx)
		}
		return nil
	})
}

func (p *purge) attempt() (err error) {
	if p.to, err = p.open(p.record.Url); err == nil {
		err = p.begin()
	}
	if err != nil {
		return fmt.Errorf("%w; if they are gone for good, run `ebb backup forget` with that URL", err)
	}
	fulls, err := p.to.timestamps(p.ctx, dataFolder)
	if err != nil {
		return err
	}
	round, suspect := p.record.Round, ""
	if round.Stuck {
		suspect, round.Damaged, round.Stuck = round.Damaged, "", false
	}
	p.spared, round.Chains = map[uint32]time.Duration{}, uint32(len(fulls))
	for i := 0; i < len(fulls) && err == nil && !round.Stuck; i++ {
		if round.Chain = uint32(i + 1); fulls[i] >= placeOf(round.Next).Full {
			err = p.chain(fulls[i], suspect)
		}
	}
	if err != nil {
		return err
	} else if round.Damaged != "" {
		round.Next, round.Stuck = round.Damaged, true
		return fmt.Errorf("the file %s is damaged, and cannot be purged; mend it from a copy, delete it, or let it expire", round.Damaged)
	}
	found, err := p.to.ownContents(p.ctx, p.cfg.Cluster) // or an emptied bucket would pass for a purged one
	if err != nil {
		return err
	}
	p.record.Purged, p.record.Round, p.record.Error = round.PurgedAt, nil, ""
	err = p.save(func(tx *meta.Tx) error {
		_, forgottenAt, err := getPurge(tx, forgottenPrefix, p.record.Url)
		if len(found.Newest) > 0 && found.Newest[0].Full < forgottenAt { // the same backups are back
			tx.Delete(purgeKey(forgottenPrefix, p.record.Url))
		}
		return err
	})
	if err != nil {
		p.record.Round = round
	}
	return err
}

// begin starts a round unless one is under way. One that is stuck makes way for later erasures.
func (p *purge) begin() error {
	ctx, cancel := p.rt.WithTimeout(p.ctx, recordsTimeout)
	defer cancel()
	records, err := p.cfg.Meta.Snapshot(ctx)
	if err != nil {
		return err
	}
	if old, e := p.record.Round, records.Erased; old == nil || old.Stuck && old.PurgedAt < e.GetPurgedAt() {
		p.record.Round = &pb.PurgeRound{Erasures: e.GetPurged(), PurgedAt: e.GetPurgedAt()}
	}
	erasures, err := p.cfg.Meta.Erasures(ctx, 0)
	if err != nil {
		return err
	}
	return p.to.tellOfErasures(ctx, p.cfg.Cluster, erasures)
}

// placeOf returns the backup in whose folder a data file is, or zeroes.
func placeOf(name string) *pb.BackupID {
	id := new(pb.BackupID)
	_, _ = fmt.Sscanf(name, dataFolder+"/%d/%d/", &id.Full, &id.At)
	return id
}

// chain purges what is left of the files in one chain's folder. If the first is a suspect and is still damaged, it goes no further.
func (p *purge) chain(full int64, suspect string) error {
	round := p.record.Round
	sizes, err := p.to.sizes(p.ctx, chainPath(dataFolder, full))
	files := dataFiles(sizes, round.PurgedAt)
	total := sizeOf(files)
	if full == placeOf(round.Next).Full {
		files = slices.DeleteFunc(files, func(f *pb.PurgeBackup_File) bool { return f.Name < round.Next })
	}
	for len(files) > 0 && err == nil {
		most := len(files)
		if files[0].Name == suspect {
			most = 1
		}
		done, damaged, failure := p.deal(files[:most])
		if failure != nil {
			return failure
		} else if round.Damaged = cmp.Or(round.Damaged, damaged); damaged != "" && damaged == suspect {
			round.Stuck = true
			return nil
		}
		if last := files[done-1].Name; last != round.Next {
			round.Next, p.setbacks = last, 0
		}
		files = files[done:]
		round.Percent, p.record.Error = uint32(100*(total-sizeOf(files))/max(total, 1)), ""
		err = p.save(nil)
	}
	return err
}

// dataFiles returns those of a listing by name, with their leftovers. It spares what is unfinished in the backups after a timestamp, which may be running.
func dataFiles(sizes map[string]int64, after int64) (files []*pb.PurgeBackup_File) {
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		parts := dataFileName.FindStringSubmatch(name)
		if parts == nil || strings.HasSuffix(name, object.Unfinished) && placeOf(name).At > after {
			continue
		}
		if len(files) == 0 || files[len(files)-1].Name != parts[1] {
			files = append(files, &pb.PurgeBackup_File{Name: parts[1], Size: uint64(sizes[parts[1]])})
		}
		if f := files[len(files)-1]; name != f.Name {
			f.Leftovers = append(f.Leftovers, name)
		}
	}
	return files
}

func sizeOf(files []*pb.PurgeBackup_File) (size uint64) {
	for _, f := range files {
		size += f.Size
	}
	return size
}

// deal has the nodes purge the first of some files, and returns how many. It fails only once every node has.
func (p *purge) deal(files []*pb.PurgeBackup_File) (done int, damaged string, failure error) {
	nodes := slices.DeleteFunc(p.cfg.Nodes(), func(n *pb.Node) bool { return p.spared[n.Id] > p.rt.Mono() })
	most := min(purgedFiles, len(files)/max(len(nodes), 1)+1)
	if p.cfg.Simulated {
		most = min(most, simulatedPurgedFiles)
	}
	var batches [][]*pb.PurgeBackup_File
	for done < len(files) && len(batches) < purgeBatches*max(len(nodes), 1) {
		first := done
		for size := uint64(0); done < min(len(files), first+most) && size < purgedBytes; done++ {
			size += files[done].Size
		}
		batches = append(batches, files[first:done])
	}
	var mu sync.Mutex
	for len(batches) > 0 && len(nodes) > 0 {
		sched.Parallel(p.rt, len(nodes), len(nodes), func(i int) {
			mu.Lock()
			defer mu.Unlock()
			for len(batches) > 0 && nodes[i] != nil {
				batch := batches[0]
				batches = batches[1:]
				mu.Unlock()
				found, err := p.ask(nodes[i].Id, batch)
				if mu.Lock(); err != nil {
					p.spared[nodes[i].Id] = p.rt.Mono() + sparedFor
					batches, nodes[i], failure = append(batches, batch), nil, err
				} else if found != "" && (damaged == "" || found < damaged) {
					damaged = found
				}
			}
		})
		nodes = slices.DeleteFunc(nodes, func(n *pb.Node) bool { return n == nil })
	}
	if len(batches) > 0 {
		return 0, "", cmp.Or(failure, errors.New("no node is left to purge them"))
	}
	return done, damaged, nil
}

// ask sends a PurgeBackup to a node. It waits longer after each setback, in case the store is only slow.
func (p *purge) ask(node uint32, files []*pb.PurgeBackup_File) (damaged string, _ error) {
	ctx, cancel := p.rt.WithTimeout(p.ctx, (fileTimeout+time.Duration(sizeOf(files)/slowestPurge)*time.Second)<<min(p.setbacks, 5))
	defer cancel()
	req := &pb.PurgeBackup{Url: p.record.Url, Erasures: p.record.Round.Erasures, Files: files}
	resp, err := p.cfg.Router.Node(ctx, node, &pb.Request{Op: &pb.Request_PurgeBackup{PurgeBackup: req}})
	if err != nil {
		return "", fmt.Errorf("node %d: %w", node, err)
	}
	return strings.Clone(resp.GetPurgedFiles().GetDamaged()), nil
}
