package rewind

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A list of millions of keys fits in no request, record or fence. So its rewind has a few wide spans, and the list is a
// filter that travels in packed pieces. The client stores them in the meta range before it starts the job, so that any
// node can take that over. The coordinator passes each range its keys as it would a plan's exceptions, ahead of the fence.
// No node unpacks the list. Its pieces go when the job ends, since the keys' own history then shows what was rewound.

const (
	uploadPrefix = "rewind/upload/" // + the list's id: a pb.Job with the list, its user and, once it has started, its id
	piecePrefix  = "rewind/piece/"  // + the list's id + index: a keys.List
	activePrefix = "rewind/active/" // + the list's id: nothing, written again with each piece
	// uploadLife is how long a list may wait for its start, and maxUploads how many the meta range keeps.
	uploadLife = 10 * time.Minute
	maxUploads = 4
	// idleAfter is how long a list that awaits its start may get no piece, and keep its place from another.
	idleAfter = 10 * time.Second
	// listWidth is how many pieces are passed on at once, and pieceWidth to how many ranges each.
	listWidth, pieceWidth = 8, 256
)

func keyOfPiece(list *pb.KeyList, index uint32) string {
	return fmt.Sprintf("%s/%04d", keyOf(piecePrefix, list.Id), index)
}

// getUpload returns the record of a list that no job has yet, which is empty if there is none.
func getUpload(tx *meta.Tx, user string, list *pb.KeyList) (*pb.Job, error) {
	e, err := tx.Get(keyOf(uploadPrefix, list.Id))
	if err != nil {
		return nil, err
	}
	upload, err := meta.Decode[pb.Job](e)
	if err == nil && e.At != 0 && (upload.Id != 0 || upload.User != user || upload.List.GetPieces() != list.Pieces) {
		err = pb.Errorf(pb.Code_INVALID, "the list of keys belongs to another rewind")
	}
	return upload, err
}

// storePiece keeps a piece of a list for the start that will follow.
func (j *Jobs) storePiece(ctx context.Context, user string, list *pb.KeyList, piece *pb.ListPiece) error {
	return j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		upload, err := getUpload(tx, user, list)
		if err != nil {
			return err
		}
		if upload.List == nil {
			if err := j.makeRoom(tx); err != nil {
				return err
			}
			tx.PutMessage(keyOf(uploadPrefix, list.Id), &pb.Job{List: list, User: user})
		}
		tx.Put(keyOfPiece(list, piece.Index), piece.Keys)
		tx.Put(keyOf(activePrefix, list.Id), nil)
		return nil
	})
}

// makeRoom finds a place for one more list, if need be that of one whose sender has gone quiet.
// Should that sender go on, its rewind fails for the pieces that are missing.
func (j *Jobs) makeRoom(tx *meta.Tx) error {
	entries, err := tx.List(uploadPrefix)
	if err != nil || len(entries) < j.maxUploads {
		return err
	}
	uploads, err := meta.DecodeAll[pb.Job](entries)
	if err != nil {
		return err
	}
	for _, upload := range uploads {
		if upload.Id != 0 {
			continue
		}
		active, err := tx.Get(keyOf(activePrefix, upload.List.Id))
		if err != nil {
			return err
		}
		if j.ageOf(active) > idleAfter {
			dropList(tx, upload.List)
			return nil
		}
	}
	return pb.Errorf(pb.Code_OVERLOADED, "%d rewinds with long lists of keys are under way, which is the most at a time", len(uploads))
}

// claimList gives a new job the list that has been stored for it.
func claimList(tx *meta.Tx, job *pb.Job) error {
	upload, err := getUpload(tx, job.User, job.List)
	if err == nil && upload.List == nil {
		return pb.Errorf(pb.Code_INVALID, "the list of keys was not sent, or has waited too long for its start")
	}
	tx.PutMessage(keyOf(uploadPrefix, job.List.Id), &pb.Job{Id: job.Id, List: job.List, User: job.User})
	return err
}

func dropList(tx *meta.Tx, list *pb.KeyList) {
	tx.Delete(keyOf(uploadPrefix, list.Id))
	tx.Delete(keyOf(activePrefix, list.Id))
	for i := range list.Pieces {
		tx.Delete(keyOfPiece(list, i))
	}
}

// dropUnclaimed deletes the lists that no job has claimed, of those that are chosen.
func (j *Jobs) dropUnclaimed(ctx context.Context, chosen func(upload *pb.Job) bool) error {
	return j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		entries, err := tx.List(uploadPrefix)
		if err != nil {
			return err
		}
		uploads, err := meta.DecodeAll[pb.Job](entries)
		for _, upload := range uploads {
			if upload.Id == 0 && chosen(upload) {
				dropList(tx, upload.List)
			}
		}
		return err
	})
}

// dropAbandoned deletes the lists that this node has seen unclaimed for uploadLife. A step of cluster time ages none.
func (j *Jobs) dropAbandoned(ctx context.Context) error {
	j.mu.Lock()
	before, now, seen := j.unclaimed, j.rt.Mono(), map[uint64]time.Duration{}
	j.mu.Unlock()
	err := j.dropUnclaimed(ctx, func(upload *pb.Job) bool {
		since := cmp.Or(before[upload.List.Id], now)
		seen[upload.List.Id] = since
		return now-since > uploadLife
	})
	if err == nil {
		j.mu.Lock()
		j.unclaimed = seen
		j.mu.Unlock()
	}
	return err
}

// matchList reports whether any listed key existed at the job's time or has been written since. The first usually has.
func (c *coordinator) matchList(ctx context.Context) (bool, error) {
	for index := range c.job.List.Pieces {
		list, err := c.readPiece(ctx, index)
		if err != nil {
			return false, err
		}
		points := make([]*pb.Span, list.Len())
		for i := range points {
			points[i] = keys.Point(list.Key(i))
		}
		if points = keys.Common(points, c.asked); len(points) == 0 {
			continue
		}
		if matched, err := c.plans.Matches(ctx, points, c.job.Leave, c.job.To, nil); matched || err != nil {
			return matched, err
		}
	}
	return false, nil
}

// stageList has each range log its listed keys for an attempt.
func (c *coordinator) stageList(ctx context.Context, attempt uint64) error {
	c.staged = &pb.Stage{Job: c.job.Id, Attempt: attempt, Expires: c.cfg.Clock.Now() + stagedLife.Microseconds()}
	c.unseen = unseen{}
	hulls, failed := make([]*pb.Span, c.job.List.Pieces), atomic.Pointer[error]{}
	var listed, bytes atomic.Uint64
	sched.Parallel(c.rt, len(hulls), listWidth, func(i int) {
		if failed.Load() != nil {
			return
		}
		list, err := c.readPiece(ctx, uint32(i))
		if bytes.Add(uint64(len(list))) > keys.MaxListBytes {
			err = pb.Errorf(pb.Code_LIMIT, "the list of keys has over %d MiB", keys.MaxListBytes>>20)
		}
		if err == nil {
			listed.Add(uint64(list.Len()))
			hulls[i], err = list.Hull(), c.stagePiece(ctx, uint64(i), list)
		}
		if err != nil {
			failed.CompareAndSwap(nil, &err)
		}
	})
	if err := failed.Load(); err != nil {
		return *err
	}
	if !keys.IsSet(hulls) || listed.Load() != c.job.List.Keys {
		return pb.Errorf(pb.Code_INVALID, "the pieces of the list are out of order, or do not have its %d keys", c.job.List.Keys)
	}
	return nil
}

func (c *coordinator) readPiece(ctx context.Context, index uint32) (keys.List, error) {
	ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	e, err := c.cfg.Meta.Get(ctx, keyOfPiece(c.job.List, index))
	if err == nil && !keys.List(e.Value).Valid() {
		err = pb.Errorf(pb.Code_INVALID, "piece %d of the list of keys is missing", index+1)
	}
	return e.Value, err
}

func (c *coordinator) stagePiece(ctx context.Context, index uint64, list keys.List) error {
	ctx, cancel := c.rt.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	return c.cfg.Router.Each(ctx, keys.Clip(c.spans, list.Hull()), pieceWidth, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		hull := keys.Hull(part)
		from, to := list.Within(hull)
		if from == to {
			return nil
		}
		// A range that splits may get some keys twice. Their position makes the number, so either copy will do.
		piece := &pb.Exceptions{Sequence: index<<32 | uint64(from), Keys: keys.PackList(to-from, func(i int) []byte { return list.Key(from + i) })}
		stage := &pb.Stage{Job: c.staged.Job, Attempt: c.staged.Attempt, Expires: c.staged.Expires, Spans: []*pb.Span{hull}, Exceptions: piece}
		_, err := c.cfg.Router.Do(ctx, &pb.Request{Op: &pb.Request_Stage{Stage: stage}})
		return err
	})
}
