package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// The coordinator deals out the keys that no finished file covers. Progress is kept by span and never by range,
// so it stays true when ranges split or move.

const (
	// filesAtOnce is how many files each node writes at a time, so that reading, compressing and uploading overlap.
	filesAtOnce = 3
	// fileTimeout bounds the writing of one file. It doubles with each failure of a node, in case the file is only slow.
	fileTimeout = 3 * fileTime
	// checkpointEvery is how often finished files are recorded, and checkpointFiles how many one record takes.
	checkpointEvery = time.Second
	checkpointFiles = 256
	// rangesTimeout bounds the looking up of every range.
	rangesTimeout = 30 * time.Second
)

// ranges returns the cluster's ranges in key order. They are only hints, but their spans hold every key once.
func (c *coordinator) ranges() (all []*pb.Range, _ error) {
	ctx, cancel := c.rt.WithTimeout(c.ctx, rangesTimeout)
	defer cancel()
	for start := []byte(nil); ; {
		list := &pb.ListRanges{Span: &pb.Span{Start: start}, Limit: 1000}
		resp, err := c.cfg.Router.Meta(ctx, &pb.Request{Op: &pb.Request_ListRanges{ListRanges: list}})
		if len(resp.GetRanges().GetRanges()) == 0 {
			return nil, cmp.Or(err, error(pb.Errorf(pb.Code_UNAVAILABLE, "the ranges are not known yet")))
		}
		for _, state := range resp.GetRanges().Ranges {
			r := state.Route.Range
			if !keys.Below(start, r.Span.GetEnd()) {
				continue
			}
			all = append(all, &pb.Range{Span: &pb.Span{Start: start, End: r.Span.GetEnd()}, Members: r.Members})
			if start = r.Span.GetEnd(); len(start) == 0 {
				return all, nil
			}
		}
	}
}

// deal divides the keys that are left among the nodes, sparing those that have been failing.
//
// In a full backup each range goes to a node that has a replica, which reads its own disk. In an increment each node gets
// one stretch of many ranges, so that the files are as few as the nodes, however many ranges there are.
func (c *coordinator) deal(left []*pb.Span, ranges []*pb.Range) map[uint32][]*pb.Span {
	var nodes []uint32
	for _, n := range c.cfg.Nodes() {
		nodes = append(nodes, n.Id)
	}
	shares, dealt, stretch := map[uint32][]*pb.Span{}, map[uint32]int{}, 1
	if !c.record.Run.Id.IsFull() {
		stretch = (len(ranges) + len(nodes) - 1) / len(nodes)
	}
	better := func(a, b uint32) int { return cmp.Or(c.failures[a]-c.failures[b], dealt[a]-dealt[b]) }
	for group := range slices.Chunk(ranges, stretch) {
		spans := keys.Clip(left, &pb.Span{Start: group[0].Span.Start, End: group[len(group)-1].Span.End})
		if len(spans) == 0 {
			continue
		}
		candidates := slices.DeleteFunc(group[0].Voters(), func(n uint32) bool { return c.failures[n] > 0 })
		if stretch > 1 || len(candidates) == 0 {
			candidates = nodes
		}
		node := slices.MinFunc(candidates, better)
		shares[node], dealt[node] = append(shares[node], spans...), dealt[node]+1
	}
	return shares
}

// copying is one attempt's writing of files.
type copying struct {
	*coordinator
	run *pb.BackupRun

	mu sync.Mutex
	// fresh are the finished files that no checkpoint has yet.
	fresh  []*pb.BackupFile
	failed map[uint32]error
	// stopping says that no more files may be begun, and ended that none is being written.
	stopping, ended bool
}

func spansOf(files []*pb.BackupFile) []*pb.Span {
	spans := make([]*pb.Span, len(files))
	for i, f := range files {
		spans[i] = f.Span
	}
	return keys.Normalize(spans)
}

// copyAll has the nodes write the files that are not yet on record, and returns all the backup's files in key order.
func (c *coordinator) copyAll(ranges []*pb.Range) ([]*pb.BackupFile, error) {
	files, err := c.recordedFiles()
	if err != nil {
		return nil, err
	}
	shares := c.deal(keys.Subtract([]*pb.Span{keys.All()}, spansOf(files)), ranges)
	nodes := slices.Sorted(maps.Keys(shares))
	p := &copying{coordinator: c, run: c.record.Run, failed: map[uint32]error{}}
	ctx, cancel := c.rt.WithCancel(c.ctx)
	workers, finished := sched.NewGroup(c.rt), c.rt.NewSignal()
	defer workers.Wait()
	defer cancel()
	workers.Go(func() {
		sched.Parallel(c.rt, len(nodes), len(nodes), func(i int) {
			spans := shares[nodes[i]]
			sched.Parallel(c.rt, len(spans), filesAtOnce, func(k int) { p.copySpan(ctx, nodes[i], spans[k]) })
		})
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = true
		finished.Notify()
	})
	for began, ended := c.rt.Mono(), false; !ended; {
		finished.Wait(ctx, checkpointEvery)
		p.mu.Lock()
		fresh := p.fresh
		ended, p.fresh, p.stopping = p.ended, nil, p.stopping || c.shouldMakeWay(c.rt.Mono()-began)
		p.mu.Unlock()
		files = append(files, fresh...)
		if err := cmp.Or(ctx.Err(), c.checkpoint(fresh, files, ranges)); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(files, func(a, b *pb.BackupFile) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	if err = p.outcome(nodes); p.stopping && !tiles(files) && !Final(err) && !pb.Is(err, pb.Code_TOO_OLD) {
		err = errIncrementDue
	} else if err == nil && !tiles(files) {
		err = c.to.damaged(backupPath(manifestFolder, p.run.Id), "would not hold every key once")
	}
	return files, err
}

// outcome notes which nodes have failed, and returns the error that matters most.
func (p *copying) outcome(nodes []uint32) (worst error) {
	for _, node := range nodes {
		err := p.failed[node]
		if p.failures[node]++; err == nil {
			delete(p.failures, node)
		} else if worst == nil || Final(err) || pb.Is(err, pb.Code_TOO_OLD) {
			worst = err
		}
	}
	return worst
}

// copySpan has a node write files until they cover a span. It stops once any request to that node has failed.
func (p *copying) copySpan(ctx context.Context, node uint32, span *pb.Span) {
	for rest := []*pb.Span{span}; len(rest) > 0; {
		p.mu.Lock()
		stop := p.stopping || p.failed[node] != nil
		p.mu.Unlock()
		if stop {
			return
		}
		req := &pb.WriteBackup{Url: p.url, Id: p.run.Id}
		req.Span, req.From = firstStretch(mvcc.Thresholds{Highest: p.run.From, Pinned: p.run.Pinned.GetParts()}, rest[0])
		bounded, cancel := p.rt.WithTimeout(ctx, fileTimeout<<min(p.failures[node], 5))
		file, err := p.ask(bounded, node, req)
		cancel()
		p.mu.Lock()
		if err != nil {
			p.failed[node] = cmp.Or(p.failed[node], err)
		} else {
			p.fresh, rest = append(p.fresh, file), keys.Subtract(rest, []*pb.Span{file.Span})
		}
		p.mu.Unlock()
	}
}

// firstStretch returns the keys at the start of a span whose history starts at one timestamp, and that timestamp.
func firstStretch(t mvcc.Thresholds, span *pb.Span) (*pb.Span, int64) {
	switch parts := t.Clip(span).Pinned; {
	case len(parts) == 0:
		return span, t.Highest
	case bytes.Equal(parts[0].Span.Start, span.Start):
		return parts[0].Span, parts[0].Threshold
	default:
		return &pb.Span{Start: span.Start, End: parts[0].Span.Start}, t.Highest
	}
}

func (c *coordinator) recordedFiles() (files []*pb.BackupFile, _ error) {
	if c.record.Run.Checkpoints == 0 {
		return nil, nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, rangesTimeout)
	defer cancel()
	entries, err := c.cfg.Meta.List(ctx, checkpointsOf(c.record))
	if err != nil {
		return nil, err
	}
	lists, err := meta.DecodeAll[pb.BackupManifest](entries)
	for _, list := range lists {
		files = append(files, list.Files...)
	}
	return files, err
}

// checkpoint records some files, so that the next coordinator need not have them written again, and the progress of all.
func (c *coordinator) checkpoint(fresh, all []*pb.BackupFile, ranges []*pb.Range) error {
	if len(fresh) == 0 && c.record.Run.Ranges > 0 {
		return nil
	}
	covered, done, seen := spansOf(all), uint64(0), c.record.Run
	for _, r := range ranges {
		if keys.Covers(covered, r.Span) {
			done++
		}
	}
	// A file with nothing in it says nothing of whether the store works.
	progressed := slices.ContainsFunc(fresh, func(f *pb.BackupFile) bool { return f.Size > 0 })
	if progressed {
		c.setbacks, c.progressed = 0, c.rt.Mono()
	}
	return c.edit(func(tx *meta.Tx, record *pb.BackupJob) error {
		run := record.Run
		if run.Id.GetAt() != seen.Id.At || run.Checkpoints != seen.Checkpoints {
			return errLateEdit
		}
		for files := range slices.Chunk(fresh, checkpointFiles) {
			tx.PutMessage(fmt.Sprint(checkpointsOf(record), run.Checkpoints), &pb.BackupManifest{Files: files})
			run.Checkpoints++
		}
		for _, f := range fresh {
			run.Bytes += f.Size
		}
		if run.Ranges, run.RangesDone = uint64(len(ranges)), done; !progressed {
			return nil
		}
		// Every node hears of a changed pin, so a long backup renews its own only once an hour.
		hour := time.Hour.Microseconds()
		renew := (tx.Now()-run.Started)/hour > (run.Progressed-run.Started)/hour
		if run.Progressed, record.Error = tx.Now(), ""; renew {
			return holdHistory(tx, record, run.From)
		}
		return nil
	})
}
