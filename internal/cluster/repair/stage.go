package repair

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// staging is what the ranges have been told in one attempt at the rewind.
type staging struct {
	// Begin, if set, is called before each round in which a range is told anything. An error ends the round.
	Begin func(context.Context) error

	told bitset
	// toldParts is how many the plan had then.
	toldParts int
	sequence  atomic.Uint64
}

func (t transaction) exception() chain.Exception { return chain.Exception{Txn: t.txn, At: t.at} }

// stagers is how many ranges are told at once.
const stagers = 1024

// Restart forgets what the ranges have been told, for a new attempt.
func (p *Plan) Restart() {
	p.told, p.toldParts = nil, 0
	for _, l := range p.long {
		l.staged = nil
	}
}

// Untold returns how many transactions have changed sides since the ranges were last told.
func (p *Plan) Untold() uint64 { return p.exceptions.xor(p.told).count() }

// Unsolved returns how many of the transactions that have been read since the last Solve, or that they hold, are surely
// new exceptions. The next Solve must ask the ranges where each of them wrote.
func (p *Plan) Unsolved() uint64 { return p.firm.without(p.exceptions).count() - 1 } // less the root

// Stage has each range log what has changed for it since it was last told, if anything has. attempt gives the pieces their job, attempt and expiry.
// After an error the plan is still good, but the attempt is not.
func (p *Plan) Stage(ctx context.Context, attempt *pb.Stage) error {
	// A part that is new has been told nothing.
	untold := append(p.nodesOf(p.parts[:p.toldParts], allWrites, p.exceptions.xor(p.told)), p.nodesOf(p.parts[p.toldParts:], allWrites, p.exceptions)...)
	values := slices.DeleteFunc(slices.Clone(p.sortedLong()), func(l *ledger) bool {
		return l.staged != nil && l.staged.Switched == l.result.Switched && l.staged.From == l.result.From && l.staged.Number == l.result.Number
	})
	var spans []*pb.Span
	for _, part := range untold {
		spans = append(spans, part.span)
	}
	for _, l := range values {
		spans = append(spans, keys.Point(l.key))
	}
	unshared := p.unsharedParts()
	if len(spans)+len(unshared) > 0 && p.Begin != nil {
		if err := p.Begin(ctx); err != nil {
			return err
		}
	}
	meterOf(ctx).begin(pb.Progress_STAGING, 0)
	// However many pieces a round took before a revert, those of the next come after them.
	p.sequence.Store((p.sequence.Load()>>32 + 1) << 32)
	if err := p.stageShares(ctx, attempt, unshared); err != nil {
		return err
	}
	nodes := newAtlas(untold)
	err := p.env.Router.Each(ctx, keys.Common(p.Spans, keys.Normalize(spans)), stagers, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		hull := keys.Hull(spans)
		var added, withdrawn []chain.Exception
		for _, n := range nodes.within(hull) {
			if p.exceptions.has(n) {
				added = append(added, p.nodes.at(n).exception())
			} else {
				withdrawn = append(withdrawn, p.nodes.at(n).exception())
			}
		}
		return p.tell(ctx, attempt, hull, p.env.pieces(chain.Sort(added), chain.Sort(withdrawn), within(values, hull)))
	})
	p.told, p.toldParts = p.exceptions, len(p.parts)
	for _, l := range values {
		l.staged = l.result
	}
	return err
}

// tell has the range of some keys log some pieces. It numbers them.
func (p *Plan) tell(ctx context.Context, attempt *pb.Stage, hull *pb.Span, pieces []*pb.Exceptions) error {
	for _, piece := range pieces {
		piece.Sequence = p.sequence.Add(1)
		stage := &pb.Stage{Job: attempt.Job, Attempt: attempt.Attempt, Expires: attempt.Expires, Spans: []*pb.Span{hull}, Exceptions: piece}
		if _, err := p.env.do(ctx, &pb.Request{Op: &pb.Request_Stage{Stage: stage}}); err != nil {
			return err
		}
	}
	meterOf(ctx).add(pb.Progress_STAGING, 1, 0)
	return nil
}

// pieces divides what one range is to be told.
func (l Limits) pieces(added, withdrawn []chain.Exception, values []*ledger) (all []*pb.Exceptions) {
	for len(added)+len(withdrawn)+len(values) > 0 {
		room := l.PieceBytes
		cut := func(list *[]chain.Exception) []chain.Exception {
			head := (*list)[:min(len(*list), room/chain.ExceptionBytes)]
			*list, room = (*list)[len(head):], room-len(head)*chain.ExceptionBytes
			return head
		}
		piece := chain.Piece(cut(&added), cut(&withdrawn))
		for ; len(values) > 0 && room > 0; values = values[1:] {
			piece.Values, room = append(piece.Values, values[0].result), room-values[0].result.SizeVT()
		}
		all = append(all, piece)
	}
	return all
}
