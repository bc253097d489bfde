// Package erasure takes erasures through their stages.
//
//	recorded ──── hidden ─────────────── due ──────────── purged
//	         every node, range      the retention    every range has deleted the keys,
//	         and backup has it      window passes    and every node has scrubbed its files
//
// The meta range's record is all that the nodes need: each hides, deletes and scrubs by what it hears of it. This package only asks them
// whether they have finished, and records that. So any number of nodes may advance the erasures at once, and none has anything to take over.
package erasure

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/timekeep"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	askTimeout = 2 * time.Second
	askWidth   = 512
)

// Service is one node's part.
type Service struct {
	Runtime sched.Runtime
	Meta    *meta.DB
	Router  *route.Router
	Order   timekeep.Order
	// Publish tries to bring the meta range's records to every node.
	Publish func(context.Context)
	// TellBackups returns once every backup destination has a list of all the erasures so far.
	TellBackups func(context.Context) error
	// Unquote takes what may be values of some erasures out of the meta range's records.
	Unquote func(context.Context, []*pb.ErasedKeys_Entry) error
}

// List serves ListErasures.
func (s Service) List(ctx context.Context, id uint64) (*pb.ErasureList, error) {
	erasures, err := s.Meta.Erasures(ctx, id)
	if err != nil {
		return nil, err
	}
	records, err := s.Meta.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	hiding, hidingErr := s.Meta.ErasuresWaitFor(ctx, false)
	purging, purgingErr := s.Meta.ErasuresWaitFor(ctx, true)
	for _, e := range erasures {
		switch {
		case e.HiddenAt == 0:
			e.WaitingFor = cmp.Or(hiding, "the nodes")
		case e.PurgedAt != 0:
		case e.Id <= records.Erased.GetDue():
			e.WaitingFor = cmp.Or(purging, "the nodes")
		default:
			e.WaitingFor = cmp.Or(obstacle(records.Policy, e.HiddenAt), purging, "the nodes")
		}
	}
	return &pb.ErasureList{Erasures: erasures}, cmp.Or(hidingErr, purgingErr)
}

// obstacle returns why the keys of an erasure that was hidden at a timestamp cannot be deleted yet, or "".
// A repair counts on finding every write since its time. One that only a pin allows can do without, but not if they go while it reads.
func obstacle(policy *pb.Policy, hiddenAt int64) string {
	if policy.Horizon <= hiddenAt {
		return "the retention window, until about " + hlc.Format(hiddenAt+policy.Settings.GetRetention())
	}
	for _, pin := range policy.Pins {
		if keys.PinKind(pin.Name) == keys.RewindPin {
			return "rewind " + strings.TrimPrefix(pin.Name, meta.RewindPinPrefix)
		}
	}
	return ""
}

// Hide tries once to finish hiding the erasures that have been recorded.
func (s Service) Hide(ctx context.Context) error {
	records, err := s.Meta.Snapshot(ctx)
	if err != nil || !IsHiding(records.Erased) {
		return err
	}
	last := uint64(len(records.Erased.Entries))
	s.Publish(ctx)
	// The nodes come first. A backup that begins after that has none of the keys, and any other has recorded its destination.
	if err = s.askNodes(ctx, records.Nodes, &pb.ConfirmErasures{Hidden: last}); err == nil {
		err = s.TellBackups(ctx)
	}
	if err == nil && slices.ContainsFunc(records.Nodes, (*pb.Node).Gone) {
		// That node was not asked. If it runs release 0.6.0 and was only paused, its next round must show it that its leases have ended.
		_, _, err = s.Order.Round(ctx)
	}
	if err != nil {
		return s.Meta.NoteErasuresWait(ctx, false, err.Error())
	}
	return s.Meta.NoteHidden(ctx, last)
}

// IsHiding reports whether some erasure is not hidden yet.
func IsHiding(e *pb.ErasedKeys) bool {
	return len(e.GetEntries()) > 0 && e.Entries[len(e.Entries)-1].HiddenAt == 0
}

// NextDue returns the last erasure whose keys may be deleted.
func NextDue(e *pb.ErasedKeys, policy *pb.Policy) uint64 {
	due := e.GetDue()
	for due < uint64(len(e.GetEntries())) && e.Entries[due].HiddenAt != 0 && obstacle(policy, e.Entries[due].HiddenAt) == "" {
		due++
	}
	return due
}

// Purge takes one step towards purging the erasures that have left the retention window.
func (s Service) Purge(ctx context.Context) error {
	records, err := s.Meta.Snapshot(ctx)
	if err != nil {
		return err
	}
	// A recovery can make an erasure due before it is hidden.
	if e, upTo := records.Erased, min(records.Erased.GetDue(), uint64(keys.CountHidden(records.Erased))); upTo > e.GetPurged() {
		if err = s.Unquote(ctx, e.Entries[:e.Due]); err == nil {
			err = s.confirmPurged(ctx, e.Purged+1, upTo)
		}
	}
	if due := NextDue(records.Erased, records.Policy); err == nil && due > records.Erased.GetDue() {
		return s.Meta.NoteDue(ctx, due)
	}
	return err
}

// confirmPurged records as purged as many of some erasures as every node has scrubbed. The nodes may be at work on the later ones.
func (s Service) confirmPurged(ctx context.Context, first, last uint64) error {
	ask := func(id uint64) error {
		records, err := s.Meta.Snapshot(ctx)
		if err != nil {
			return err
		}
		return s.askNodes(ctx, records.Nodes, &pb.ConfirmErasures{Purged: id})
	}
	id, err := first, ask(first)
	if err == nil {
		id += uint64(sort.Search(int(last-first), func(i int) bool { return ask(first+1+uint64(i)) != nil }))
		// In the first round for that id, a node that had answered could still be sent a snapshot by one that had not.
		err = ask(id)
	}
	if err != nil {
		return s.Meta.NoteErasuresWait(ctx, true, err.Error())
	}
	return s.Meta.NotePurged(ctx, id)
}

// askNodes returns nil if every member confirms. Its error names the first that does not.
func (s Service) askNodes(ctx context.Context, nodes []*pb.Node, c *pb.ConfirmErasures) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), (*pb.Node).Gone)
	ctx, cancel := s.Runtime.WithTimeout(ctx, askTimeout+route.ConnectShare*time.Duration(len(nodes)))
	defer cancel()
	errs := make([]error, len(nodes))
	sched.Parallel(s.Runtime, len(nodes), askWidth, func(i int) {
		switch _, err := s.Router.Node(ctx, nodes[i].Id, &pb.Request{Op: &pb.Request_ConfirmErasures{ConfirmErasures: c}}); {
		case pb.Is(err, pb.Code_CONFLICT):
			errs[i] = fmt.Errorf("node %d, which %w", nodes[i].Id, err)
		case err != nil:
			errs[i] = fmt.Errorf("node %d, which does not answer; start it, or declare it lost", nodes[i].Id)
		}
	})
	return cmp.Or(errs...)
}
