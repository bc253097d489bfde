package fix

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// runsAtOnce is how many of a draft's transactions are in flight.
const runsAtOnce = 32

// draftCommit is one run through a draft.
type draftCommit struct {
	*Env
	*draft
	spec   Spec
	writer Writer
	tally  *Tally
	// Each transaction has its commit timestamp or its reason to stay. Only its own run touches those.
	at      []int64
	reasons []byte
}

func (e *Env) commitDraft(ctx context.Context, s Spec, w Writer, t *Tally) error {
	d, release, err := e.holdDraftOf(ctx, s)
	if err != nil {
		return err
	}
	defer release()
	c := &draftCommit{Env: e, draft: d, spec: s, writer: w, tally: t, at: make([]int64, len(d.txns)), reasons: make([]byte, len(d.txns))}
	t.begin(pb.Progress_FIXING_ACROSS, len(d.txns))
	err = each(e.Runtime, len(d.runs), runsAtOnce, func(run int) error {
		for _, i := range d.runs[run] {
			if err := c.decide(ctx, i); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return storeOutcome(ctx, e.Meta, s.Fix, c.reasons)
}

func (c *draftCommit) decide(ctx context.Context, i int) error {
	t, account := &c.txns[i], new(pb.FixAccount)
	reason := t.obstacle(c.spec.Leave, c.Erased(), func(txn int) bool { return c.at[txn] == 0 }).GetReason()
	if reason != pb.FixReason_NO_REASON { // its function must not be run again if an earlier fix had no such obstacle
		if committed, err := c.committedAt(ctx, i, t); err != nil {
			return err
		} else if committed != 0 {
			reason = pb.FixReason_EARLIER_FIX
		}
	} else {
		result, own, err := c.send(ctx, c.wire(i))
		switch refusal, refused := refusalOf(err); {
		case refused:
			reason = refusal
		case pb.Is(err, pb.Code_KEY_REUSED): // an earlier copy was decided under other conditions, so none may build on it
			if reason = pb.FixReason_OVERWRITTEN; pb.AsError(err).FirstUse.GetSucceeded() {
				reason = pb.FixReason_EARLIER_FIX
			}
		case err != nil:
			return explainExpiry(i, t, err)
		case !result.Succeeded:
			reason = pb.FixReason_OVERWRITTEN
		case !own:
			c.at[i], reason = result.At, pb.FixReason_EARLIER_FIX
		default:
			c.at[i] = result.At
			countWritten(account, 1, t.Writes, result.At)
		}
	}
	if c.reasons[i] = byte(reason); reason != pb.FixReason_NO_REASON {
		countKept(account, reason, 1)
	}
	c.tally.add(account)
	c.tally.advance(1)
	return nil
}

func (c *draftCommit) wire(i int) *pb.Txn {
	t := &c.txns[i]
	wire := &pb.Txn{Tag: pb.FixTag(c.spec.Fix.Job), User: c.writer.User}
	for _, w := range t.Writes { // the node that gets it may change them
		wire.Then = append(wire.Then, &pb.Write{Kind: w.Kind, Key: w.Key, Value: w.Value, Amount: w.Amount})
	}
	unchanged := func(span *pb.Span, since int64) {
		wire.Conditions = append(wire.Conditions, &pb.Condition{Target: pb.Condition_UNCHANGED_SINCE, Key: span.Start, End: span.End, At: since})
	}
	for _, span := range t.snapshot {
		unchanged(span, t.since)
	}
	for _, earlier := range t.follows {
		unchanged(keys.Point(earlier.key), c.at[earlier.txn])
	}
	if j := slices.IndexFunc(t.Writes, func(w *pb.Write) bool { return w.Kind != pb.Write_ADD }); j >= 0 {
		wire.Anchor = t.Writes[j].Key // an add's key may be busy
	}
	wire.Idempotency = t.idempotency(wire)
	return wire
}

// send repeats a transaction until it is decided or refused, or the fix is stopped. own is false if another fix has committed it.
func (c *draftCommit) send(ctx context.Context, t *pb.Txn) (_ *pb.TxnResult, own bool, _ error) {
	for failures := 0; c.writer.Stop.Err() == nil; failures++ {
		expires := c.writer.Expires()
		try, cancel := c.Runtime.WithTimeout(route.WithOrigin(ctx, &route.Origin{Expires: expires}), WorkTimeout)
		result, err := c.Router.Txn(try, t)
		if own = !result.GetUntraceable(); own && result.GetReplayed() && result.Succeeded {
			var written *pb.GetResult
			if written, err = c.Router.Get(try, [][]byte{keys.Anchor(t)}, result.At, pinned); err == nil {
				own = written.Versions[0].Tag == t.Tag
			}
		}
		cancel()
		if _, refused := refusalOf(err); err == nil || refused || IsFinal(err) || pb.Is(err, pb.Code_KEY_REUSED) {
			return result, own, err
		}
		c.tally.fail(err, expires)
		sched.Sleep(c.writer.Stop, c.Runtime, pause(c.Runtime, failures))
	}
	return nil, false, c.writer.Stop.Err()
}
