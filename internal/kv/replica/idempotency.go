package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A transaction with an idempotency key leaves a receipt under its anchor, in the same log entry as its writes there.
// Copies of it may come from any process at any time. They all go to the anchor's leader, where each takes three steps:
//
//  1. It reserves the key in the leader's memory, after waiting for any copy that has it.
//  2. It waits until no lock and no command in flight can still leave a receipt for the key.
//  3. It looks the receipt up in storage. If there is one, that is its answer. If not, it runs as usual. dated_keys.go spares most copies this.
//
// The lookup must stay true until the copy commits. A reservation ends when its request is answered, but a transaction
// across ranges may be answered with "interrupted" while its prepare or its commit is still on the way. So the anchor's
// range refuses either one unless its try still has the reservation. Otherwise it could commit after the next copy had
// found no receipt. A new leader has no reservations, and so refuses whatever an earlier one let through.
//
// A caller's own key may come again with another transaction, so its receipt belongs under keys.ReceiptKey. Senders do not know that.
// The leader of the transaction's own anchor takes the three steps, which find a receipt from before cluster version 6, and then
// forwards it to the leader of the receipt key, which takes them again. Before it first does so, the range logs that it forwards.
// Otherwise a later leader that had not yet heard of that version would run a copy itself.

// shortestReceiptLife applies where the retention window is shorter, so that a caller can always resend through an outage.
const shortestReceiptLife = time.Hour

func init() { onAnyLeader[pb.Request_TakenBack]((*Replica).takenBack) }

// receiptName is the scope of an idempotency key.
type receiptName struct {
	anchor string
	id     [keys.HashBytes]byte
}

// reservation gives one try of a transaction the use of an idempotency key.
type reservation struct {
	lead    *leadership
	request requestID
	attempt uint32
	// ended is set when the try is answered, which may be off the loop.
	ended atomic.Bool
}

// forwards reports whether a transaction is for the leader of its receipt key, unless its receipt is here.
func (r *Replica) forwards(t *pb.Txn) bool {
	return keys.HasCallersKey(t) && !t.AtReceiptKey && (r.applied.ForwardsKeys || r.env.Window.Policy.Allows(pb.GateReceiptKeys))
}

// findReceipt is earlier for a transaction with an idempotency key.
func (d *dedup) findReceipt(q *Request, t *pb.Txn) (result *pb.TxnResult, ok, answered bool) {
	// Only a sender that has heard of version 6 sends these, and it counts on the receipt key.
	if keys.HasCallersKey(t) && !t.AtReceiptKey && !d.r.forwards(t) && (t.Idempotency.ForgetFailure || len(t.Then)+len(t.Otherwise) == 0) {
		return nil, false, q.fail(d.r.env.Window.Policy.Require(pb.GateReceiptKeys, "this use of an idempotency key"))
	}
	s := &q.search
	if s.lookup == nil || s.lead != d.r.lead {
		name := receiptName{string(keys.Anchor(t)), keys.ReceiptID(t)}
		if !d.reserve(q, name) || d.mayLeaveReceipt(t, name) {
			return nil, false, q.wait("another request with the same idempotency key")
		}
		if s.lookup = d.lookUpReceipt(q, name); s.lookup == nil {
			return nil, false, true
		}
	}
	result, ok, answered = d.searched(q, t)
	switch {
	case !ok || !d.r.Eraser.hides():
	case result == nil:
		err := cmp.Or(d.r.Eraser.refuseErasedTxn(t), d.r.Eraser.refuseErasedAtAnchor(t))
		if err != nil && !t.AtReceiptKey && d.mayHaveDroppedReceipts(keys.Anchor(t)) {
			return nil, false, q.fail(&pb.Error{Code: pb.Code_ERASED, InDoubt: true, Message: pb.AsError(err).Message +
				"; nothing was written now, but if the transaction was also sent before the erasure, it may have applied then"})
		} else if err != nil && !d.r.forwards(t) {
			return nil, false, q.fail(err)
		}
	case len(keys.Branch(t, result.Succeeded)) > 0:
		for key := range keys.NamedBy(t) {
			receiptKey := t.AtReceiptKey && bytes.Equal(key, t.Anchor)
			if !receiptKey && (keys.Has(d.r.env.Erasures.Hidden, key) || keys.Has(d.r.erasures.hidden, key)) {
				result.Erased, result.Untraceable = true, true
			}
		}
	}
	return result, ok, answered
}

// mayHaveDroppedReceipts reports whether a purge or a restore may have dropped receipts under an erased key before their time.
func (d *dedup) mayHaveDroppedReceipts(anchor []byte) bool {
	from := min(d.r.receiptsFrom(), d.r.env.Window.Policy.GetHorizon())
	hiddenBefore := func(e *pb.ErasedKeys_Entry) bool {
		return e.HiddenAt != 0 && e.HiddenAt <= from && keys.Has(e.Spans, anchor)
	}
	return keys.Has(d.r.erasures.deleted, anchor) && !slices.ContainsFunc(d.r.env.Erasures.GetEntries(), hiddenBefore)
}

// reserve reports whether a request has the reservation of its key, and gives it that if nobody else has.
func (d *dedup) reserve(q *Request, name receiptName) bool {
	if own := q.search.reservation; own != nil && own.lead == d.r.lead {
		return true
	}
	if other := d.reservations[name]; other != nil && !other.ended.Load() {
		return false
	}
	if d.reservations == nil {
		d.reservations = map[receiptName]*reservation{}
	}
	t, answer := q.GetTxn(), q.Done
	own := &reservation{lead: d.r.lead, request: requestID{t.Client, t.Sequence}, attempt: t.Attempt}
	d.reservations[name], q.search.reservation = own, own
	q.Done = func(response *pb.Response) {
		own.ended.Store(true)
		answer(response)
	}
	return true
}

// checkReserved refuses the anchor's part of a try that has lost the reservation of its key.
func (d *dedup) checkReserved(part *pb.Txn, anchor []byte) error {
	if part.Idempotency == nil {
		return nil
	}
	own := d.reservations[receiptName{string(anchor), keys.ReceiptID(part)}]
	if own == nil || own.ended.Load() || own.request != (requestID{part.Client, part.Sequence}) || own.attempt != part.Attempt {
		return pb.Errorf(pb.Code_STALE, "the write no longer holds its idempotency key in range %d", d.r.desc.Id)
	}
	return nil
}

func (d *dedup) forgetReservations() {
	if maps.DeleteFunc(d.reservations, func(_ receiptName, held *reservation) bool { return held.ended.Load() }); len(d.reservations) == 0 {
		d.reservations = nil
	}
}

// mayLeaveReceipt reports whether a command in flight, or a group's lock, may yet store a receipt that storage does not show.
func (d *dedup) mayLeaveReceipt(t *pb.Txn, name receiptName) bool {
	holds := func(l *lock) bool {
		return l != nil && slices.ContainsFunc(l.Members, func(member *pb.Txn) bool { return keys.SameIdempotencyKey(member, t) })
	}
	for i := range d.r.lead.inflight {
		if p := &d.r.lead.inflight[i]; bytes.Equal(p.command.KeyReceipt.GetId(), name.id[:]) || holds(p.takes) {
			return true
		}
	}
	return d.r.lockTable().Contains(holds)
}

func (d *dedup) lookUpReceipt(q *Request, name receiptName) *lookup {
	t := q.GetTxn()
	if first, err := d.firstCopy(t, name.id); first || err != nil {
		return &lookup{request: q, lead: d.r.lead, done: true, err: err}
	}
	mayBeLost := t.Attempt > 0 && d.r.gaps.mayHaveLost(t)
	return d.r.lead.lookups.lookUp(q, false, func(reader *mvcc.Reader, l *lookup) func() {
		var receipt *pb.KeyReceipt
		switch receipt, l.err = reader.Receipt([]byte(name.anchor), name.id[:]); {
		case receipt == nil && l.err == nil && mayBeLost:
			l.err = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "an earlier try may have applied, and a recovery may have lost the receipt of its idempotency key")
		case receipt == nil:
		case !bytes.Equal(receipt.Digest, keys.Digest(t)): // and not the sender's, or a copy with other adds would be told those keys' past
			l.err = errKeyReused(receipt)
		default:
			l.earlier = commit.Written(receipt.At, receipt.Succeeded)
			if l.earlier.Replayed = true; len(keys.Branch(t, receipt.Succeeded)) == 0 {
				l.earlier.At = l.earlier.ReadAt
			}
		}
		return nil
	})
}

func errKeyReused(first *pb.KeyReceipt) error {
	held := "held"
	if !first.Succeeded {
		held = "failed"
	}
	err := pb.Errorf(pb.Code_KEY_REUSED, "the idempotency key has been used for a different transaction, whose conditions %s at %d, so this one was not run", held, first.At)
	err.Settled, err.FirstUse = true, &pb.FirstUse{At: first.At, Succeeded: first.Succeeded}
	return err
}

// storeReceipt applies a receipt, if there is one. It counts as a write, so that the range is collected once it has expired.
func (r *Replica) storeReceipt(receipt *pb.KeyReceipt) {
	if receipt != nil {
		r.applied.Bytes += r.env.Batch.AddReceipt(receipt)
		r.noteWrite(receipt.At)
	}
}

// receiptsFrom returns the timestamp from which every receipt must be kept. It goes by the horizon, which a step of the clocks cannot hurry.
func (r *Replica) receiptsFrom() int64 {
	policy := r.env.Window.Policy
	return min(policy.GetHorizon()+policy.GetSettings().GetRetention(), r.env.Clock.Now()) - shortestReceiptLife.Microseconds()
}

// takenBack answers whether a committed transaction's writes in this range are still in force.
func (r *Replica) takenBack(q *Request, _ int64) (answered bool) {
	// A fence may be that of a rewind which has been acknowledged. Other locks take nothing back, and at a hot key they never end.
	if l := r.lockTable().First(func(l *lock) bool { return l.Fence != nil && l.MayWrite(&q.Guard) }); l != nil {
		return q.awaitLock(l)
	}
	asked := q.GetTakenBack()
	if err := r.gaps.checkState(asked.Spans, asked.At); err != nil {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "%v", err)) // TOO_OLD would say that the writes were made, and only their history is gone
	}
	if r.applied.Rewound < asked.At {
		return q.reply(&pb.Response{})
	}
	return r.offload(q, getsUnless(true), func(reader *mvcc.Reader) (*pb.Response, error) {
		taken, err := reader.TakenBack(asked.Spans, asked.At)
		return &pb.Response{Result: &pb.Response_TakenBack{TakenBack: taken}}, err
	})
}
