package replica

import (
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

const (
	// maxGetBytes bounds the answer to one Get.
	maxGetBytes = 48 << 20
)

// readCurrent answers with what has been applied. It does not queue behind writers, and nobody has
// been told of a write in flight. It does wait for locks: their transactions may have been acknowledged.
func (r *Replica) readCurrent(q *Request, safe int64) (answered bool) {
	if l := r.lockTable().Below(&q.Guard, math.MaxInt64); l != nil {
		if get := q.GetGet(); len(get.GetKeys()) != 1 || get.CountClaims || get.Claim != nil {
			return q.awaitLock(l)
		} else if !r.conflicts.Precedes(&q.Guard, l, q.Clock) {
			return q.wait(l.Describe())
		}
		return r.read(q, l.Stamp, false)
	}
	at, ok := r.readTime(q, safe)
	if !ok {
		return q.wait("earlier writes to replicate")
	}
	if q.GetGet().GetCountClaims() {
		r.countClaims(q)
	}
	return r.read(q, at, true)
}

// readTime returns a timestamp, no lower than the sender has seen, as of which the request's keys
// hold what they hold now. That may be above the safe time if the writes in between are to other keys.
func (r *Replica) readTime(q *Request, safe int64) (at int64, ok bool) {
	// Until the next sync after the clock is set, the lease's bound is from before that: the time of a full stop, or 1970
	// in a new cluster. The values would be right, but callers take a current read's timestamp for the present.
	least := max(q.Clock, r.env.Clock.SetAt())
	if safe >= least {
		return safe, true
	}
	if bound, _ := r.group.Lease(); bound < least || r.lead.changing {
		return 0, false
	}
	for i := range r.lead.inflight {
		if p := &r.lead.inflight[i]; p.changes(&q.Guard) {
			if p.command.Stamp > least {
				break
			}
			q.AwaitStamp(p.command.Stamp)
			return 0, false
		}
	}
	return least, true
}

func (r *Replica) readAsOf(q *Request, at int64) (answered bool) {
	if r.Eraser.mayLackErasures() {
		return r.withoutLease(q)
	}
	if err := r.checkHistory(q, at); err != nil {
		return q.refuse(err)
	}
	if q.GetPage().GetVersions().GetOnlyLocked() {
		return r.listLocked(q)
	}
	_, leased := r.safeTime()
	// A time that the sender has only named is waited for. Moving the clock there would stamp this
	// node's next writes after later ones elsewhere.
	if r.env.Clock.Observe(q.Clock); leased && at > r.env.Clock.Now() && at > r.Closing.closedTime() {
		q.underLease() // a leader that was paused may take the present for the future
		return r.awaitClock(q, at)
	}
	why := "earlier writes to replicate"
	if l := r.lockTable().Below(&q.Guard, at); l != nil && !q.GetPage().GetFix().Passes(l.Fence) {
		why = l.Describe()
	} else if at <= r.Closing.closedTime() {
		r.order.AsMember(&q.Wait)
		return r.read(q, at, false)
	} else if safe, _ := r.safeTime(); leased && at <= safe {
		q.underLease()
		return r.read(q, at, false)
	}
	if !leased {
		return r.withoutLease(q)
	}
	return q.wait(why)
}

func (r *Replica) probe(q *Request, p *pb.Probe, safe int64) (answered bool) {
	if p.Arm == 0 {
		// Locks taken since the probe arrived belong to transactions that had not been acknowledged.
		if l := r.lockTable().Below(&q.Guard, q.Age+1); l != nil {
			return q.wait(l.Describe())
		}
		if safe < max(q.Clock, p.Through) {
			return q.wait("earlier writes to replicate")
		}
		if p.WrittenAfter > 0 {
			if at := r.lastWritten(q); at > p.WrittenAfter {
				return q.reply(&pb.Response{At: safe, Result: &pb.Response_Written{Written: &pb.Written{At: at}}})
			}
		}
		return q.reply(&pb.Response{At: safe})
	}
	// The fence would wait for these with other ranges already stopped. Later ones get their chance then.
	for _, l := range r.lockTable().All() {
		if l.Stamp <= q.Since && keys.Meet(l.Spans, p.Spans) {
			intentOf(l).deleting.awaitedUntil = max(intentOf(l).deleting.awaitedUntil, q.Deadline)
			return q.wait(l.Describe())
		}
	}
	if err := r.checkThreshold(p.Arm, r.proposedThresholds(), p.Spans); err != nil {
		return q.fail(err)
	}
	if err := r.env.rewinds.checkRespite(p, r.env.Clock.Now()); err != nil {
		return q.fail(err)
	}
	if r.markers.full(p.Spans) {
		return q.fail(pb.Errorf(pb.Code_OVERLOADED, "range %d is still settling %d earlier rewinds", r.desc.Id, len(r.markers)))
	}
	if !r.env.Clock.Observe(p.Arm) {
		return r.awaitClock(q, p.Arm)
	}
	if safe, _ = r.safeTime(); safe < p.Arm {
		return q.wait("earlier writes to replicate")
	}
	return q.reply(&pb.Response{At: safe})
}

// lastWritten returns pb.Written.At for a request's keys.
func (r *Replica) lastWritten(q *Request) int64 {
	if r.lockTable().Below(&q.Guard, math.MaxInt64) != nil || r.lead.changedInFlight(&q.Guard) {
		return math.MaxInt64
	}
	return r.applied.LastWrite
}

// read answers as of a closed timestamp. current says that nothing later has been applied.
func (r *Replica) read(q *Request, at int64, current bool) (answered bool) {
	r.env.Reads++
	if get := q.GetGet(); get != nil {
		return r.get(q, get.Keys, at, current)
	}
	p := q.GetPage()
	if current {
		if err := r.checkHistory(q, at); err != nil {
			return q.refuse(err)
		}
	}
	page, limits := &pb.Page{Spans: p.Spans, At: at, Limit: p.Limit, Query: p.Query}, r.env.PageLimits
	// A node that has yet to learn the cluster version allows neither.
	limits.BesideOlderNodes = r.env.Window.Policy.Allows(pb.GateFix) && !r.env.Window.Policy.Allows(pb.GateExpressions)
	erased := r.Eraser.hideErased(page)
	if len(page.Spans) == 0 || r.Changes.hasNothingFor(p) {
		return q.reply(pageResponse(page, &pb.PageResult{At: at}, erased))
	}
	if p.GetChains() != nil { // its chains have the erased keys, but its summary does not
		erased = r.Eraser.erasedAmong(p.Spans)
		limits.Erased = erased
	}
	if p.GetHistory() != nil {
		earliest := p.GetHistory().Earliest
		if earliest <= 0 || !q.Pinned {
			earliest = r.earliest(q.Keys())
		}
		page.Query = &pb.Page_History{History: &pb.HistoryQuery{Earliest: min(at, earliest), Transactions: p.GetHistory().Transactions}}
	}
	return r.offload(q, laneOf(p), func(reader *mvcc.Reader) (*pb.Response, error) {
		result, err := query.Run(reader, page, limits)
		return pageResponse(page, result, erased), err
	})
}

func (r *Replica) get(q *Request, keys [][]byte, at int64, current bool) (answered bool) {
	// One allocation serves the usual single key.
	out := &struct {
		response pb.Response
		oneof    pb.Response_Get
		result   pb.GetResult
		versions [1]*pb.Version
	}{}
	out.response.Result, out.oneof.Get, out.result.At = &out.oneof, &out.result, at
	versions, missed, size := out.versions[:0], false, 0
	for _, key := range keys {
		var v *pb.Version
		if size <= smallAnswer { // each is a copy
			v = r.cached(key)
		}
		if size += len(v.GetValue()); v == nil || v.At > at {
			v, missed = nil, true
		}
		versions = append(versions, v)
	}
	out.result.Versions = versions
	if !missed {
		return q.reply(&out.response)
	}

	env, epoch, ticket := r.env, uint64(0), r.env.Cache.Ticket()
	if current {
		epoch = r.lead.cacheEpoch
	}
	return r.offload(q, getsUnless(len(keys) > smallPage), func(reader *mvcc.Reader) (_ *pb.Response, err error) {
		size, room := 0, loan{from: env.Answers, to: q}
		// Room comes before the copy. Refused gets are sent again at once, and their copies would pile up faster than they are collected.
		reserve := func(bytes int) error {
			if size += bytes; size > maxGetBytes {
				return pb.Errorf(pb.Code_LIMIT, "the values of one get are limited to %d MiB in a range: ask for fewer keys", maxGetBytes>>20)
			}
			if !room.cover(size) {
				return pb.Errorf(pb.Code_OVERLOADED, "node %d is out of memory for answers", env.Node)
			}
			return nil
		}
		for i, key := range keys {
			if fills := current && size <= smallAnswer; versions[i] != nil {
				err = reserve(len(versions[i].Value))
			} else if versions[i], err = reader.GetReserved(key, at, reserve); err == nil && fills {
				env.Host.Later(func() { env.Cache.Fill(ticket, epoch, key, versions[i]) })
			}
			if err != nil {
				return nil, err
			}
		}
		return &out.response, nil
	})
}

// cached returns a key's newest version if the leader has it in memory.
func (r *Replica) cached(key []byte) *pb.Version {
	if r.lead == nil {
		return nil
	}
	v := r.env.Cache.Get(r.lead.cacheEpoch, key)
	if v != nil && !v.Exists && len(v.Value) == 0 && v.At <= r.thresholds().OfKey(key) {
		return &pb.Version{}
	}
	return v
}

// offload opens a reader here, where the markers, the threshold and the data agree, and reads outside the loop.
func (r *Replica) offload(q *Request, lane Lane, read func(*mvcc.Reader) (*pb.Response, error)) (answered bool) {
	reader, err := r.readerOf(q.keysRead())
	if err != nil {
		return q.fail(err)
	}
	q.BeforeReply()
	host := r.env.Host
	accepted := host.Offload(lane, func() {
		work := q.pace(host.Budget(), lane, reader)
		response, err := read(reader)
		work.End()
		reader.Close()
		if err == nil {
			q.reply(response)
		} else if pb.AsError(err).Code != pb.Code_INTERNAL {
			q.fail(err)
		} else {
			q.fail(pb.Errorf(pb.Code_UNAVAILABLE, "the node cannot read its data, and is stopping: %v", err))
			host.Later(func() { host.Fatal(err) })
		}
	})
	if !accepted {
		reader.Close()
		r.refuseRead(q)
	}
	return true
}

func (r *Replica) refuseRead(q *Request) {
	r.env.Refused++
	q.fail(pb.Errorf(pb.Code_OVERLOADED, "node %d has too many reads waiting", r.env.Node))
}
