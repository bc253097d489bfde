package client

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// recoveryTimeout replaces the client's timeout for a recovery, which may copy many ranges.
const recoveryTimeout = time.Hour

// RecoverOptions says what a last-resort recovery may do.
type RecoverOptions struct {
	// Lost names the nodes to give up for good, besides those that already are. The caller attests that they have
	// stopped, and are not merely paused or cut off. Every other node must be running.
	Lost []uint32
	// Backup is the URL of the cluster's backups. The latest is used for the keys that have no newer replica.
	Backup string
	// AllowEmpty lets the keys that have neither a replica nor a backup start out empty.
	AllowEmpty bool
}

// RecoverySource says what a range is rebuilt from.
type RecoverySource int

// The sources.
const (
	FromNothing RecoverySource = iota
	FromSurvivor
	FromBackup
	// FromEarlier marks a gap that the keys had got before, if a second loss has taken the record of that.
	FromEarlier
)

func (s RecoverySource) String() string {
	return name(s, "nothing", "survivor", "backup", "an earlier recovery")
}

// RecoveredRange is keys that were rebuilt. They have every write up to Exact, and may lack those from then until Until.
// Reads as of a time between the two fail with ErrTooOld.
type RecoveredRange struct {
	Span         Span
	Exact, Until Timestamp
	Source       RecoverySource
	// Node and Bytes are those of the surviving replica.
	Node  uint32
	Bytes uint64
	// UnconfirmedFrom is 0 if the survivor knew all its writes to be committed. Otherwise those from then on were kept because they
	// may have been acknowledged, though their callers may have been told that they failed. CutOptions.Unconfirmed lists them.
	UnconfirmedFrom Timestamp
}

// Recovery describes one last-resort recovery. The zero value says that there was nothing to recover.
type Recovery struct {
	// ID is 0 in a preview.
	ID   uint64
	At   Timestamp
	User string
	Lost []uint32
	// Finished is false in a preview, and if the recovery must be run again.
	Finished bool
	Ranges   []RecoveredRange
	// Meta is set if the meta range was rebuilt. It has no span.
	Meta *RecoveredRange
	// Stranded counts the transactions that had locks in sound ranges, and were to be decided in the lost ones.
	Stranded int
	// MissedRewinds committed while some of their keys may have lost writes, so those keys may lack them.
	MissedRewinds []uint64
	// FoundRewinds had committed, though the meta range had lost that. CancelledRewinds were undecided.
	FoundRewinds, CancelledRewinds []uint64
	// SuspendedUsers says that it left only root's token working, until ConfirmUsers.
	SuspendedUsers bool

	record *pb.Recovery
}

// Needed reports whether there was anything to recover.
func (r Recovery) Needed() bool { return r.record != nil }

// PreviewRecovery says what Recover would do, and changes nothing. While the meta range is down, it lists no rewinds.
func (c *Client) PreviewRecovery(ctx context.Context, opts RecoverOptions) (Recovery, error) {
	return c.rescue().recover(ctx, opts, true)
}

// Recover rebuilds every range that has lost its majority, and returns once they serve. It may lose acknowledged writes.
//
// The client's timeout does not bound it. After ErrUnknownOutcome, call it again to finish. It fails with ErrConflict,
// and changes nothing, if a node in Lost answers, if another does not, or if some keys would be left empty.
func (c *Client) Recover(ctx context.Context, opts RecoverOptions) (Recovery, error) {
	return c.rescue().recover(ctx, opts, false)
}

func (c rescuer) recover(ctx context.Context, opts RecoverOptions, preview bool) (Recovery, error) {
	// These two have the client's timeout. Without the meta range a node cannot deny a caller, and only sends it on to the others.
	if _, err := c.ClusterID(ctx); err != nil {
		return Recovery{}, err
	} else if probed, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Recover{Recover: &pb.Recover{Preview: true, Probe: true}}}); err != nil {
		return Recovery{}, err
	} else if !pb.GateRecovery.OpenAt(probed.GetRecoveries().GetBuild()) { // any later node would refuse, but there may be none
		return Recovery{}, errorf(ErrConflict, "a recovery needs release 0.6.0 or later on every node that remains, so upgrade them")
	}
	ctx, cancel := c.rt.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	req := &pb.Recover{Lost: opts.Lost, Backup: opts.Backup, AllowEmpty: opts.AllowEmpty, Preview: preview, Call: c.rt.Uint64()}
	resp, err := c.ask(ctx, &pb.Request{TimeoutMs: uint32(recoveryTimeout.Milliseconds()), Op: &pb.Request_Recover{Recover: req}})
	if done := resp.GetRecoveries().GetRecoveries(); len(done) > 0 {
		return recoveryOf(done[0]), err
	} else if why := resp.GetRecoveries().GetStopped(); why != "" {
		err = errorf(ErrUnknownOutcome, "%s", why)
	} else if err != nil && ctx.Err() != nil && !preview {
		err = errorf(ErrUnknownOutcome, "the recovery may have begun, so run it again")
	}
	return Recovery{}, err
}

// Recoveries lists the recoveries that the cluster has had, oldest first.
func (c *Client) Recoveries(ctx context.Context) ([]Recovery, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListRecoveries{ListRecoveries: &pb.ListRecoveries{}}})
	return each(resp.GetRecoveries().GetRecoveries(), recoveryOf), err
}

// ConfirmUsers says that the users and their rights are as they should be, and lets in those that a recovery has suspended.
func (c *Client) ConfirmUsers(ctx context.Context) error {
	return c.rescue().confirmRecovery(ctx, &pb.ConfirmRecovery{Users: true})
}

// ConfirmBackups says that the cluster has backups only at the URLs that it knows, and at these.
// After a recovery of the meta range, no erasure counts as hidden until then.
func (c *Client) ConfirmBackups(ctx context.Context, urls ...string) error {
	return c.rescue().confirmRecovery(ctx, &pb.ConfirmRecovery{Backups: true, Urls: urls})
}

// ConfirmChecks says that the checks are as they should be. After a recovery of the meta range, those from before it freeze nobody until then.
func (c *Client) ConfirmChecks(ctx context.Context) error {
	return c.rescue().confirmRecovery(ctx, &pb.ConfirmRecovery{Checks: true})
}

// ConfirmRepairs says that each rewind, undo and restore whose record a recovery has lost has been repeated, or is not wanted.
// Until then no repair from before the recovery can be undone, since that could reverse such a one.
func (c *Client) ConfirmRepairs(ctx context.Context) error {
	return c.rescue().confirmRecovery(ctx, &pb.ConfirmRecovery{Repairs: true})
}

// ConfirmResends says that no transaction that a recovery has cut, and no repair whose record it has lost, will be sent again.
// An error asks for it where that is needed.
func (c *Client) ConfirmResends(ctx context.Context) error {
	return c.rescue().confirmRecovery(ctx, &pb.ConfirmRecovery{Resends: true})
}

func (c rescuer) confirmRecovery(ctx context.Context, what *pb.ConfirmRecovery) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ConfirmRecovery{ConfirmRecovery: what}})
	return err
}

func recoveryOf(r *pb.Recovery) Recovery {
	out := Recovery{
		ID: r.Id, At: Timestamp(r.At), User: r.User, Lost: r.Lost, Finished: r.Finished, Ranges: each(r.Ranges, recoveredRangeOf), Stranded: len(strandedIn(r)),
		MissedRewinds: r.MissedRewinds, FoundRewinds: r.FoundRewinds, CancelledRewinds: r.CancelledRewinds, SuspendedUsers: r.SuspendedUsers, record: r,
	}
	if r.Meta != nil {
		out.Meta = new(recoveredRangeOf(r.Meta))
	}
	return out
}

func recoveredRangeOf(r *pb.RecoveredRange) RecoveredRange {
	return RecoveredRange{
		Span: spanOf(r.Gap.GetSpan()), Exact: Timestamp(r.Gap.GetAfter()), Until: Timestamp(r.Gap.GetUntil()),
		Source: RecoverySource(r.Source), Node: r.Node, Bytes: r.Bytes, UnconfirmedFrom: Timestamp(r.UnconfirmedFrom),
	}
}

// rescuer has the steps of recoveries and of backups that are no part of the API.
type rescuer struct{ *Client }

func (c *Client) rescue() rescuer { return rescuer{c} }
