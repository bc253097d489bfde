package repair

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// CountSlice counts one slice of some node's plan, and keeps nothing unless it is asked to cache it.
func (e *Env) CountSlice(ctx context.Context, req *pb.CountSlice) (*pb.SliceCount, error) {
	e.learnRoutes(req)
	c, err := e.count(ctx, req)
	if err != nil {
		return nil, err
	}
	result := c.sum()
	if req.Cache {
		result.Node, result.Cached = e.Node, c.cacheSlice()
	}
	return result, nil
}

// counting is a slice that is being counted.
type counting struct {
	*Env
	req   *pb.CountSlice
	table *table
	wanted
	// times has the timestamps of the wanted transactions packed, if only those count.
	times []byte

	// mu guards the rest.
	mu     sync.Mutex
	result *pb.SliceCount
	// alone has the writes that are transactions by themselves.
	alone totals
	// everywhere has the finds of all its transactions, if it is to be cached.
	everywhere []*pb.SliceCount_Find
}

// wanted has the fingerprints of some transactions, which all pass the sieve.
type wanted struct {
	prints map[uint32]bool
	sieve  sieve
}

func want(txns []uint64) wanted {
	w := wanted{make(map[uint32]bool, len(txns)), newSieve(uint64(len(txns)))}
	for _, txn := range txns {
		w.prints[chain.Fingerprint(txn)] = true
		w.sieve.add(txn)
	}
	return w
}

func (w *wanted) has(print uint32) bool { return w.sieve.mayHave(print) && w.prints[print&allWrites] }

func (e *Env) count(ctx context.Context, req *pb.CountSlice) (*counting, error) {
	const usualWrites = 4 // of a transaction
	c := &counting{Env: e, req: req, table: new(table), wanted: want(req.Wanted), result: new(pb.SliceCount)}
	if req.OnlyWanted {
		c.times = chain.PackTimes(slices.Sorted(slices.Values(req.WantedTimes)))
	} else {
		c.table.reserve(int(min(req.Writes, e.mostSliceWrites()) / usualWrites))
	}
	err := e.parallel(ctx, len(req.Sources)+len(req.Given), len(req.Sources)+ownSlices, func(ctx context.Context, i int) error {
		if i >= len(req.Sources) {
			return c.takeGiven(req.Given[i-len(req.Sources)])
		}
		return c.read(ctx, i)
	})
	c.table.add(c.alone)
	return c, err
}

func (c *counting) takeGiven(given []byte) error {
	for in := (rows.Fields{Rest: given}); len(in.Rest) > 0; {
		part, writes := in.Uvarint(), in.Bytes()
		if in.Malformed {
			return errMalformedCensus
		} else if c.req.OnlyWanted && !c.mayWant(writes) {
			continue
		}
		if err := c.take(&pb.Census{Writes: writes}, nil, 0, uint32(part)); err != nil {
			return err
		}
	}
	c.Runtime.Yield()
	return nil
}

// mayWant reports whether some packed writes have one that passes the sieve, or are malformed.
func (c *counting) mayWant(packed []byte) bool {
	for w := new(chain.Counted); len(packed) > 0; {
		if packed = w.Cut(packed, c.req.To); w.At == 0 || c.sieve.mayHave(chain.Fingerprint(w.Txn)) {
			return true
		}
	}
	return false
}

// appendGiven is the reverse of takeGiven, for one part.
func appendGiven(given []byte, part int, writes []byte) []byte {
	return rows.AppendField(binary.AppendUvarint(given, uint64(part)), writes)
}

// read counts the writes of one of the sources.
func (c *counting) read(ctx context.Context, i int) error {
	req, source := c.req, c.req.Sources[i]
	query := &pb.ChainsQuery{To: req.To, Rule: req.Rule, Tally: source.Tally, Remains: source.Remains, SliceAfter: req.After, SliceUpTo: req.UpTo, SliceTimes: c.times}
	spans, err := c.takeCached(ctx, i)
	if err != nil || len(spans) == 0 {
		return err
	}
	err = c.readCensus(ctx, Reading{spans, req.At}, query, func(covered *pb.Span, page *pb.PageResult) error {
		if source.Remains && page.Earliest != 0 {
			c.noteLeftGone()
		}
		return c.take(page.Census, covered, uint32(i), 0)
	})
	if source.Remains && pb.Is(err, pb.Code_TOO_OLD) { // as in Plan.readLeft
		c.noteLeftGone()
		return nil
	}
	return err
}

func (c *counting) noteLeftGone() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.result.LeftGone = true
}

// readCensus passes take the pages of a query for a slice, from many tasks at once.
func (e *Env) readCensus(ctx context.Context, r Reading, q *pb.ChainsQuery, take func(covered *pb.Span, page *pb.PageResult) error) error {
	return pass{
		Plan: &Plan{env: e}, at: r.At, byNode: true,
		take: func(covered *pb.Span, page *pb.PageResult) error {
			if page.Count > 0 { // it ends within a key
				covered.End = keys.Next(page.Resume)
			}
			return take(covered, page)
		},
		query: func(_ []*pb.Span, last *pb.PageResult) *pb.Page {
			query := q
			if last.GetCount() > 0 {
				query = q.CloneVT()
				query.Skip = last.Count
			}
			return &pb.Page{Query: &pb.Page_Chains{Chains: query}}
		},
	}.all(route.Evenly(ctx), r.Spans)
}

// take counts the census of some keys of a source, or without any, of a part that was given.
func (c *counting) take(census *pb.Census, span *pb.Span, source, part uint32) error {
	var prints, all []uint32
	see := func(print uint32) {
		if c.has(print) {
			prints = append(prints, print)
		}
		if c.req.Cache && (len(all) == 0 || all[len(all)-1] != print) {
			all = append(all, print)
		}
	}
	for _, print := range census.GetAlone() {
		see(print)
	}
	outOfTime := false
	err := c.table.take(census.GetWrites(), c.req.To, func(writes []chain.Counted) []chain.Counted {
		if c.req.OnlyWanted {
			writes = slices.DeleteFunc(writes, func(w chain.Counted) bool { return !c.sieve.mayHave(chain.Fingerprint(w.Txn)) })
		}
		for i := range writes {
			w := &writes[i]
			see(chain.Print(w.Txn, w.Held))
			outOfTime = outOfTime || w.At <= c.req.After || w.At > c.req.UpTo
		}
		return writes
	})
	if outOfTime && span != nil { // two slices would count it
		return pb.Errorf(pb.Code_INTERNAL, "a range sent a write from outside the slice that it was asked for")
	}
	prints, all = distinct(prints), distinct(all)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(all) > 0 {
		c.everywhere = append(c.everywhere, &pb.SliceCount_Find{Span: span.CloneVT(), Source: source, Part: part, Prints: all})
	}
	c.alone.add(totals{concerned: census.GetConcerned(), returning: census.GetReturning()})
	if len(prints) > 0 {
		c.result.Finds = append(c.result.Finds, &pb.SliceCount_Find{Span: span, Source: source, Part: part, Prints: prints})
	}
	return err
}

func distinct(prints []uint32) []uint32 {
	slices.Sort(prints)
	return slices.Clone(slices.Compact(prints))
}

// sum returns what the plan is to keep.
func (c *counting) sum() *pb.SliceCount {
	t, result := c.table, c.result
	// An entry that is sent is then marked as found, which no entry here has been.
	send := func(e entry) {
		if e.at != 0 && e.flags&wasFound == 0 {
			result.Entries = e.appendTo(result.Entries)
			e.flags |= wasFound
			t.set(e)
		}
	}
	for i, txn := range c.req.Wanted {
		send(t.get(transaction{txn, c.req.WantedTimes[i]}))
	}
	if c.req.OnlyWanted {
		return result
	}
	var o others
	for i := 0; i < t.entries.Len() && t.short+t.sums > 0; i++ {
		switch e := t.entries.Get(i); {
		case e.flags&isSummed != 0:
			send(e)
		case e.flags&wasFound != 0 || !e.short():
		case e.txn&chain.Returning == 0:
			o.leaving++
			o.whenLeaving.include(period{e.at, e.at})
			fallthrough
		default:
			o.short++
			o.whenShort.include(period{e.at, e.at})
		}
	}
	result.Concerned, result.Returning, result.Uncounted = t.concerned, t.returning, t.uncounted.wire()
	result.Short, result.WhenShort, result.ShortLeaving, result.WhenShortLeaving = o.short, o.whenShort.wire(), o.leaving, o.whenLeaving.wire()
	return result
}

func (p period) wire() *pb.SliceCount_Period {
	return &pb.SliceCount_Period{First: p.first, Last: p.last}
}

func periodFrom(p *pb.SliceCount_Period) period { return period{p.GetFirst(), p.GetLast()} }
