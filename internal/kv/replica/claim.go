package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// claim serves a Get that has one.
func (r *Replica) claim(q *Request, c *pb.Claim, safe int64) (answered bool) {
	if r.conflicts.Void(&q.Guard, c) {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for another client's turn at the key", r.desc.Id))
	}
	if r.conflicts.ForgoesTurn(&q.Guard, c) {
		return r.readCurrent(q, safe)
	}
	next := r.foresee(q)
	if ok, answered := r.admit(q, concurrency.Access{Applied: next == nil, Claims: true, Owner: c.Owner}); !ok {
		return answered
	}
	r.conflicts.Claim(&q.Guard, c)
	if next == nil {
		return r.read(q, safe, true)
	}
	r.env.Reads++
	return q.reply(&pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{Versions: []*pb.Version{next}, At: safe}}})
}

// foresee returns what the commands in flight will leave in a Get's one key. It returns nil if they
// leave no value there, or if there is any doubt.
func (r *Replica) foresee(q *Request) *pb.Version {
	ks := q.GetGet().Keys
	if len(ks) != 1 || r.lead.changing {
		return nil
	}
	next, by, _ := r.lead.pending(ks[0])
	if !next.GetExists() {
		return nil
	}
	next.Pending = by.frees == nil
	// If the write were lost, a later leader could give its timestamp to another.
	if bound, _ := r.group.Lease(); next.Pending && next.At > bound {
		return nil
	}
	return next
}

// countClaims adds to the answer to a Get the length of the queue at each of its keys.
func (r *Replica) countClaims(q *Request) {
	var counts []uint32
	for i, key := range q.GetGet().Keys {
		if n := r.conflicts.ClaimsOn(key); n > 0 {
			if counts == nil {
				counts = make([]uint32, len(q.GetGet().Keys))
			}
			counts[i] = n
		}
	}
	if done := q.Done; counts != nil {
		q.Done = func(response *pb.Response) {
			for i, v := range response.GetGet().GetVersions() {
				v.Claims = counts[i]
			}
			done(response)
		}
	}
}
