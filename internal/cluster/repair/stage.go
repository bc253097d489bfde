package repair

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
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

// Restart forgets what the ranges have been told, for a new attempt.
func (p *Plan) Restart() {
	p.told, p.toldParts = nil, 0
	for _, l := range p.long {
		l.staged = nil
	}
}

// Untold returns how many transactions have changed sides since the ranges were last told.
func (p *Plan) Untold() uint64 { return p.exceptions.xor(p.told).count() }

// news is what the ranges have yet to be told, but for their shares of a list.
type news struct {
	nodes  *atlas[named]
	values []*ledger
}

func (p *Plan) news() news {
	sift := func(parts []*part, among bitset) []sifted[named] {
		return siftNodes(p, parts, allWrites, among, func(n uint32) named { return named{p.node(n).transaction, p.exceptions.has(n)} }).parts
	}
	// A part that is new has been told nothing.
	return news{
		nodes: newAtlas(slices.Concat(sift(p.parts[:p.toldParts], p.exceptions.xor(p.told)), sift(p.parts[p.toldParts:], p.exceptions))),
		values: slices.DeleteFunc(slices.Clone(p.sortedLong()), func(l *ledger) bool {
			return l.staged != nil && l.staged.Switched == l.result.Switched && l.staged.From == l.result.From && l.staged.Number == l.result.Number
		}),
	}
}

// divide passes send each range's pieces of some news, from many tasks at once.
func (p *Plan) divide(ctx context.Context, n news, send func(ctx context.Context, hull *pb.Span, pieces []*pb.Exceptions) error) error {
	var spans []*pb.Span
	for _, part := range n.nodes.parts {
		spans = append(spans, part.span)
	}
	for _, l := range n.values {
		spans = append(spans, keys.Point(l.key))
	}
	width, length := p.env.stagers(), p.env.batchLength()
	if n.nodes.size() > length {
		width, length = p.env.heavyWidth(), p.env.heavyLength()
	}
	inAPiece := p.env.PieceBytes / chain.ExceptionBytes
	atOnce := inAPiece * max(length/inAPiece, 2)
	return p.env.Router.Each(ctx, keys.Common(p.Spans, keys.Normalize(spans)), width, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		hull := keys.Hull(spans)
		var added, withdrawn []chain.Exception
		flush := func(values []*ledger) error {
			pieces := p.env.pieces(added, withdrawn, values)
			if added, withdrawn = added[:0], withdrawn[:0]; tablesFailed(p) != nil {
				return tablesFailed(p)
			}
			return send(ctx, hull, pieces)
		}
		for n := range spill.Sorted(p.tables, n.nodes.each(hull), length, inPieceOrder) {
			if len(added)+len(withdrawn) == atOnce {
				if err := flush(nil); err != nil {
					return err
				}
			}
			if n.exception {
				added = append(added, n.transaction.exception())
			} else {
				withdrawn = append(withdrawn, n.transaction.exception())
			}
		}
		return flush(within(n.values, hull))
	})
}

// inPieceOrder is the order of chain.Sort.
func inPieceOrder(a, b named) int { return cmp.Or(cmp.Compare(a.txn, b.txn), cmp.Compare(a.at, b.at)) }

// Stage has each range log what has changed for it since it was last told, if anything has. attempt gives the pieces their job, attempt and expiry.
// After an error the plan is still good, but the attempt is not.
func (p *Plan) Stage(ctx context.Context, attempt *pb.Stage) error {
	return p.PrepareStage(attempt)(ctx)
}

// PrepareStage returns a function that does what Stage would do now. It must be called, and end before the ranges are told anything else.
// Meanwhile the plan may be advanced and solved, unless its filter names a list.
func (p *Plan) PrepareStage(attempt *pb.Stage) (stage func(context.Context) error) {
	n, unshared := p.news(), p.unsharedParts()
	p.told, p.toldParts = p.exceptions, len(p.parts)
	for i, l := range n.values {
		l.staged, n.values[i] = l.result, &ledger{key: l.key, result: l.result}
	}
	return func(ctx context.Context) error {
		defer n.nodes.free()
		if err := tablesFailed(p); err != nil {
			return err
		} else if len(n.nodes.parts)+len(n.values)+len(unshared) > 0 && p.Begin != nil {
			if err := p.Begin(ctx); err != nil {
				return err
			}
		}
		meterOf(ctx).begin(pb.Progress_STAGING, 0)
		p.nextRound()
		if err := p.stageShares(ctx, attempt, unshared); err != nil {
			return err
		}
		courier := newCourier(p, attempt)
		if err := p.divide(ctx, n, courier.send); err != nil {
			return err
		}
		return courier.finish(ctx)
	}
}

// nextRound numbers the pieces that follow above those of the last round, however many that took before a revert.
func (p *Plan) nextRound() { p.sequence.Store((p.sequence.Load()>>32 + 1) << 32) }

func (p *Plan) numbered(attempt *pb.Stage, hull *pb.Span, piece *pb.Exceptions) *pb.Stage {
	piece.Sequence = p.sequence.Add(1)
	return &pb.Stage{Job: attempt.Job, Attempt: attempt.Attempt, Expires: attempt.Expires, Spans: []*pb.Span{hull}, Exceptions: piece}
}

// tell has the range of some keys log some pieces.
func (p *Plan) tell(ctx context.Context, attempt *pb.Stage, hull *pb.Span, pieces []*pb.Exceptions) error {
	for _, piece := range pieces {
		if _, err := p.env.do(ctx, &pb.Request{Op: &pb.Request_Stage{Stage: p.numbered(attempt, hull, piece)}}); err != nil {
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
