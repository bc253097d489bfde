package backup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/runner"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// A destination's records in the meta range. Its id is a hash of its URL.
const (
	jobPrefix                     = "backup/job/"   // + id: the pb.BackupJob
	checkpointPrefix              = "backup/files/" // + id + timestamp + number: a pb.BackupManifest with some finished files of the backup under way
	beats            runner.Beats = "backup/beat/"
)

const (
	// maxJobs bounds the destinations that have a record. Idle ones are forgotten to make room.
	maxJobs = 16
	// A schedule that is failing holds history for longestOutage, so that it can go on with an increment.
	// After that it lets go, lest the disks fill, and goes on with a full backup.
	longestOutage = 24 * time.Hour
	// longestQuiet is more than a rewind's, since no traffic waits for a backup and a takeover discards the files being written.
	longestQuiet = 2 * runner.OrphanAfter
	// probeTimeout bounds the check of a destination on all nodes, and probeWidth is how many are asked at once.
	probeTimeout = time.Second
	probeWidth   = 32
)

// Config is what Jobs needs from its node.
type Config struct {
	Runtime sched.Runtime
	Router  *route.Router
	Meta    *meta.DB
	Clock   *hlc.Clock
	Logger  *slog.Logger
	Budget  *budget.Budget
	Cluster uint64
	Node    uint32
	Open    object.Opener
	// Now returns a timestamp at or above every acknowledged write.
	Now func(context.Context) (int64, error)
	// Nodes returns those that have not left the cluster.
	Nodes func() []*pb.Node
	// Erasures returns those that the node has heard of.
	Erasures func() keys.Erasures
	// Simulated makes files tiny, so that a little data needs several.
	Simulated bool
}

// Jobs is one node's part in taking backups. It is safe for concurrent use.
type Jobs struct {
	*runner.Runner
	cfg       Config
	rt        sched.Runtime
	fileBytes uint64
	chains    wholeChains
	// readings has the *reading of each URL, until its outcome has been taken.
	readings sync.Map
}

// New returns a node's Jobs, which must be closed.
func New(cfg Config) *Jobs {
	j := &Jobs{Runner: runner.New(cfg.Runtime, cfg.Meta, beats), cfg: cfg, rt: cfg.Runtime, fileBytes: fileBytes}
	if cfg.Simulated {
		j.fileBytes = simulatedFileBytes
	}
	return j
}

func (j *Jobs) open(url string) (Destination, error) { return Open(j.rt, j.cfg.Open, url) }

func idOf(url string) uint64 { return xxhash.Sum64String(url) }

func jobKey(url string) string { return fmt.Sprintf("%s%016x", jobPrefix, idOf(url)) }

func pinName(url string) string { return fmt.Sprintf("%s/%016x", keys.BackupPin, idOf(url)) }

func checkpointsOf(record *pb.BackupJob) string {
	return fmt.Sprintf("%s%016x/%d/", checkpointPrefix, idOf(record.Url), record.Run.Id.GetAt())
}

// getJob returns a destination's record, which has no URL if there is none.
func getJob(tx *meta.Tx, url string) (*pb.BackupJob, error) {
	e, err := tx.Get(jobKey(url))
	if err != nil {
		return nil, err
	}
	return meta.Decode[pb.BackupJob](e)
}

func feedPinName(url string, n uint32) string { return fmt.Sprint(pinName(url), "/feed-", n) }

// holdHistory pins every key from a timestamp, until the next backup is long overdue.
func holdHistory(tx *meta.Tx, record *pb.BackupJob, from int64) error {
	if record.Paused != nil {
		from = min(from, record.Paused.From)
	}
	return tx.PutPin(&pb.Pin{Name: pinName(record.Url), Spans: []*pb.Span{keys.All()}, At: from, Expires: tx.Now() + record.Every + longestOutage.Microseconds()})
}

// forgetFiles makes the backup under way, if there is one, start again from nothing.
func forgetFiles(tx *meta.Tx, record *pb.BackupJob) {
	if run := record.Run; run != nil {
		for n := range run.FeedPins {
			tx.DropPin(feedPinName(record.Url, n))
		}
		for n := range run.Checkpoints {
			tx.Delete(fmt.Sprint(checkpointsOf(record), n))
		}
		record.Run = &pb.BackupRun{Started: run.Started, Progressed: run.Progressed, Answers: run.Answers}
	}
}

// resume drops the backup under way, and goes on with the full one that made way for it.
func resume(tx *meta.Tx, record *pb.BackupJob) {
	forgetFiles(tx, record)
	record.Run, record.Paused = record.Paused, nil
}

// endRun removes all traces of the backup under way.
func endRun(tx *meta.Tx, record *pb.BackupJob) {
	if record.Paused != nil {
		resume(tx, record)
	}
	forgetFiles(tx, record)
	beats.Delete(tx, idOf(record.Url))
	tx.DropPin(pinName(record.Url))
	record.Answered, record.Run = max(record.Answered, record.Run.GetAnswers()), nil
	// Without a schedule, Keep belongs to the requests that are waiting. It must not make a later one delete anything.
	if record.Every == 0 && record.Answered >= record.Requested {
		record.Keep = 0
	}
}

// Set serves SetBackup, which has passed kinds.Check.
func (j *Jobs) Set(ctx context.Context, call *pb.Call, req *pb.SetBackup) (_ *pb.BackupJobs, err error) {
	url, answer, claimed := pb.BackupURL(req.Url), new(pb.BackupJobs), false
	if req.Action != pb.SetBackup_STOP {
		if claimed, err = j.check(ctx, url); err != nil {
			return nil, err
		}
	}
	err = j.cfg.Meta.For(call).Once(ctx, answer, func(tx *meta.Tx) error {
		record, err := getJob(tx, url)
		if err != nil {
			return err
		}
		answer.Jobs, answer.Now = []*pb.BackupJob{record}, tx.Now()
		if req.Action == pb.SetBackup_STOP {
			return stop(tx, record, url)
		}
		if claimed { // or the job would claim the mount point too, should the share go now
			tx.Put(usedKey(url), []byte(url))
		}
		if record.Url == "" {
			// Numbers that start from the time are never those of an earlier record, for which a client or a coordinator may still be waiting.
			first := uint64(tx.Now())
			record.Url, record.Requested, record.Answered, record.Takeovers, err = url, first, first, first, makeRoom(tx)
		}
		if req.Action == pb.SetBackup_START {
			record.Every, record.FullEvery, record.Keep, record.Scheduled = req.Every, req.FullEvery, req.Keep, tx.Now()
		} else if record.Every > 0 && req.Keep != 0 && req.Keep != record.Keep {
			return pb.Errorf(pb.Code_CONFLICT, "the schedule of %s says how long its backups are kept; start it again to change that", url)
		} else if record.Requested, record.Keep = record.Requested+1, cmp.Or(req.Keep, record.Keep); req.Full {
			record.FullRequested = record.Requested
		}
		tx.PutMessage(jobKey(url), record)
		return err
	})
	if err == nil && due(answer.Jobs[0], answer.Now) && req.Action != pb.SetBackup_STOP {
		_ = j.takeOver(ctx, answer.Jobs[0]) // or the meta range's leader will
	}
	return answer, err
}

func stop(tx *meta.Tx, record *pb.BackupJob, url string) error {
	if record.Url == "" {
		return pb.Errorf(pb.Code_NOT_FOUND, "the cluster makes no backups to %s", url)
	}
	endRun(tx, record)
	dropJob(tx, url)
	return nil
}

func dropJob(tx *meta.Tx, url string) {
	tx.Delete(jobKey(url))
	tx.Delete(expiredKey(url))
}

// makeRoom forgets the idle destination with the oldest backup, if there are too many for one more.
func makeRoom(tx *meta.Tx) error {
	entries, err := tx.List(jobPrefix)
	if err != nil || len(entries) < maxJobs {
		return err
	}
	records, err := meta.DecodeAll[pb.BackupJob](entries)
	var oldest *pb.BackupJob
	for _, r := range records {
		if r.Every == 0 && r.Requested == r.Answered && (oldest == nil || r.Latest < oldest.Latest) {
			oldest = r
		}
	}
	if oldest == nil {
		return cmp.Or(err, error(pb.Errorf(pb.Code_LIMIT, "the cluster is making backups to its limit of %d destinations; stop one first", maxJobs)))
	}
	dropJob(tx, oldest.Url)
	return nil
}

// check refuses a destination that some node surely cannot use, so that a mistake shows at once. Trouble that may pass is left to the job.
func (j *Jobs) check(ctx context.Context, url string) (claimed bool, _ error) {
	to, err := j.open(url)
	if err != nil {
		return false, err
	}
	ctx, cancel := j.rt.WithTimeout(ctx, min(2*probeTimeout, j.rt.Remaining(ctx)/2))
	defer cancel()
	if _, err = j.claim(ctx, to); err == nil {
		claimed, err = true, j.probe(ctx, to)
	}
	if Final(err) {
		return claimed, err
	}
	return claimed, nil
}

// probe writes a file, and has every node look for it. A folder that each node has on its own disk would otherwise seem to work.
func (j *Jobs) probe(ctx context.Context, to Destination) error {
	folder := fmt.Sprintf("probe-%016x", j.rt.Uint64())
	defer to.store.RemoveAll(ctx, folder) //nolint:errcheck // nothing reads one that stays
	req := &pb.WriteBackup{Url: to.url, Probe: folder + "/empty"}
	if err := to.writeSealed(ctx, req.Probe, new(pb.BackupCatalog)); err != nil {
		return err
	}
	asking, cancel := j.rt.WithTimeout(ctx, min(probeTimeout, j.rt.Remaining(ctx)/2))
	defer cancel()
	nodes := j.cfg.Nodes()
	refusals := make([]error, len(nodes))
	sched.Parallel(j.rt, len(nodes), probeWidth, func(i int) {
		if _, err := j.ask(asking, nodes[i].Id, req); Final(err) {
			refusals[i] = err
		}
	})
	return cmp.Or(refusals...)
}

// ask sends a WriteBackup to a node, which has until ctx ends.
func (j *Jobs) ask(ctx context.Context, node uint32, req *pb.WriteBackup) (*pb.BackupFile, error) {
	resp, err := j.cfg.Router.Node(ctx, node, &pb.Request{Op: &pb.Request_WriteBackup{WriteBackup: req}})
	if err != nil {
		return nil, pb.Errorf(pb.AsError(err).Code, "node %d: %v", node, err)
	}
	return resp.GetBackupFile().CloneVT(), nil
}

// List serves ListBackupJobs.
func (j *Jobs) List(ctx context.Context) (*pb.BackupJobs, error) {
	entries, err := j.cfg.Meta.List(ctx, jobPrefix)
	if err != nil {
		return nil, err
	}
	records, err := meta.DecodeAll[pb.BackupJob](entries)
	return &pb.BackupJobs{Jobs: records, Now: j.cfg.Clock.Now()}, err
}

// due reports whether a backup should begin.
func due(record *pb.BackupJob, now int64) bool {
	return record.Run == nil && (record.Requested > record.Answered || record.Every > 0 && now-record.Chain.GetNewest().GetAt() >= record.Every)
}

// Adopt is a duty of the meta range's leader. It begins the backups that are due, takes over those whose coordinator has gone quiet,
// and names the schedules that are late.
func (j *Jobs) Adopt(ctx context.Context) (problems []*pb.Problem, _ error) {
	list, err := j.List(ctx)
	if err != nil || len(list.Jobs) == 0 {
		return nil, err
	}
	active, err := j.Active(ctx)
	orphans := map[uint64]bool{}
	for _, a := range active {
		orphans[a.ID] = j.Orphaned(a, list.Now, longestQuiet)
	}
	for _, record := range list.Jobs {
		if id := idOf(record.Url); orphans[id] || due(record, list.Now) && !j.Coordinates(id) {
			err = cmp.Or(err, j.takeOver(ctx, record))
		}
		if record.Late(list.Now) {
			problems = append(problems, late(record, list.Now))
		}
	}
	return problems, err
}

func late(record *pb.BackupJob, now int64) *pb.Problem {
	if !record.Behind(now) {
		return &pb.Problem{Kind: pb.Problem_BACKUP_LATE, Node: record.Coordinator,
			Message: fmt.Sprintf("the full backup to %s makes no progress: %s", record.Url, cmp.Or(record.Error, "see `ebb backup`"))}
	}
	age := (time.Duration(record.Age(now)) * time.Microsecond).Round(time.Second)
	return &pb.Problem{Kind: pb.Problem_BACKUP_LATE, Node: record.Coordinator,
		Message: fmt.Sprintf("%s has had no backup for %v: %s", record.Url, age, cmp.Or(record.Error, "the next is still being written"))}
}

// takeOver makes this node the coordinator of a job, unless it has got another since it was seen.
func (j *Jobs) takeOver(ctx context.Context, seen *pb.BackupJob) error {
	var taken *pb.BackupJob
	err := j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		record, err := getJob(tx, seen.Url)
		if taken = nil; err != nil || record.Takeovers != seen.Takeovers || record.Run == nil && !due(record, tx.Now()) {
			return err
		}
		if record.Run == nil {
			record.Run, record.Error = &pb.BackupRun{Started: tx.Now(), Progressed: tx.Now(), Answers: record.Requested}, ""
		}
		record.Coordinator, record.Takeovers, taken = j.cfg.Node, record.Takeovers+1, record
		tx.PutMessage(jobKey(record.Url), record)
		beats.Put(tx, idOf(record.Url))
		return nil
	})
	if err == nil && taken != nil {
		j.launch(taken)
	}
	return err
}
