package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// DraftID names a draft that the cluster has stored for a preview or a fix.
type DraftID struct {
	digest [sha256.Size]byte
	bytes  uint64
}

// Given reports whether the id is not the zero one.
func (id DraftID) Given() bool { return id.bytes != 0 }

func (id DraftID) String() string { return fmt.Sprintf("%x-%d", id.digest, id.bytes) }

// MarshalText returns what String does.
func (id DraftID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what String returns.
func (id *DraftID) UnmarshalText(b []byte) error {
	digits, size, _ := strings.Cut(string(b), "-")
	digest, badDigest := hex.DecodeString(digits)
	n, badSize := strconv.ParseUint(size, 10, 64)
	if badDigest != nil || badSize != nil || len(digest) != sha256.Size || n == 0 {
		return errorf(ErrInvalid, "%.80q is not the id of a draft; the plan in a preview's answer has it", b)
	}
	*id = draftIDOf(&pb.Draft{Digest: digest, Bytes: n})
	return nil
}

func (id DraftID) message() *pb.Draft { return &pb.Draft{Digest: id.digest[:], Bytes: id.bytes} }

func draftIDOf(d *pb.Draft) (id DraftID) {
	copy(id.digest[:], d.GetDigest())
	id.bytes = d.GetBytes()
	return id
}

func encodeDraft(transactions []*pb.DraftTxn) (DraftID, []byte, error) {
	if len(transactions) == 0 {
		return DraftID{}, nil, errorf(ErrNotFound, "the draft has no transaction, so there is nothing to fix")
	}
	data, err := (&pb.DraftContent{Transactions: transactions}).MarshalVT()
	return DraftID{sha256.Sum256(data), uint64(len(data))}, data, err
}

// store uploads a plan's draft, and returns the plan that names it.
func (f Fixes) store(ctx context.Context, plan FixPlan) (FixPlan, error) {
	var outline DraftOutline
	transactions := plan.Draft.transactions()
	data, err := outline.extend(transactions)
	if err == nil {
		err = f.checkNonces(ctx, transactions)
	}
	if err != nil {
		return plan, err
	}
	return f.storePiece(ctx, plan, &outline, 0, data)
}

// checkNonces refuses transactions that some node would know by other ids than the rest do. The nodes store a draft unread.
func (f Fixes) checkNonces(ctx context.Context, transactions []*pb.DraftTxn) error {
	if !slices.ContainsFunc(transactions, func(t *pb.DraftTxn) bool { return len(t.Nonce) > 0 }) {
		return nil
	}
	return f.require(ctx, pb.GateDraftNonces, "a draft with a nonce, as the clients of this release make them,")
}

// storePiece uploads the bytes of a draft that start at an offset. After the last, it returns the plan with the draft's id, spans and times.
func (f Fixes) storePiece(ctx context.Context, plan FixPlan, o *DraftOutline, offset uint64, data []byte) (FixPlan, error) {
	id, spans, end := o.id(), o.wire.Spans, offset+uint64(len(data))
	// The first request has no data, and finds out how much the cluster has already.
	put := &pb.PutDraft{Draft: id.message(), Spans: []*pb.Span{keys.Point(spans[0].Start)}}
	for put.Offset < end {
		resp, err := f.c.ask(ctx, &pb.Request{Op: &pb.Request_PutDraft{PutDraft: put}})
		if err != nil {
			return plan, err
		}
		stored := min(resp.GetDraft().GetBytes(), end)
		if stored < offset {
			return plan, errorf(ErrConflict, "the cluster lacks an earlier piece of the draft; send them in order, from the first")
		} else if reach := resp.GetDraft().GetReach(); len(reach) > 0 {
			spans = keys.Common(spans, reach)
		}
		put = &pb.PutDraft{Draft: put.Draft, Spans: put.Spans, Offset: stored, Data: data[stored-offset : min(stored+keys.MaxDraftPiece, end)-offset]}
	}
	if end < id.bytes {
		return plan, nil
	}
	now, err := f.c.instant(ctx, spansOf(spans), plan.At, 0)
	if err == nil && o.wire.Last > now {
		err = errorf(ErrInvalid, "the draft has a transaction that read at %v, which is after the fix's snapshot, %v", o.wire.Last, now)
	}
	plan.Draft, plan.Stored, plan.Spans, plan.To, plan.At = nil, id, spansOf(spans), o.wire.First, now
	return plan, err
}

// extentOf returns a few spans that hold every key of some transactions, and the first and last of their snapshots.
func extentOf(transactions []*pb.DraftTxn) (spans []*pb.Span, first, last Timestamp) {
	list := &keyList{listLimits: usualLists}
	first = Timestamp(transactions[0].ReadAt)
	for _, t := range transactions {
		first, last = min(first, Timestamp(t.ReadAt)), max(last, Timestamp(t.ReadAt))
		list.keys, spans = append(list.keys, t.ReadKeys...), append(spans, t.ReadSpans...)
		for _, w := range t.Writes {
			list.keys = append(list.keys, w.Key)
		}
	}
	slices.SortFunc(list.keys, bytes.Compare)
	list.keys = slices.CompactFunc(list.keys, bytes.Equal)
	around, _ := wireSpans(list.spansAround()) // the draft has checked each key
	return keys.Normalize(append(spans, around...)), first, last
}
