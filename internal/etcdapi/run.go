package etcdapi

import (
	"slices"

	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/pb"
)

// tagHeader is the request metadata that tags a call's writes.
const tagHeader = "ebb-tag"

// run carries out a plan, and leaves the answers in the queries of the branch taken.
func (c *call) run(p *plan) (*pb.TxnResult, error) {
	t := &pb.Txn{Conditions: p.conditions}
	if tags := metadata.ValueFromIncomingContext(c.ctx, tagHeader); len(tags) > 0 {
		t.Tag = tags[len(tags)-1]
	}
	// In etcd, a revision that cannot be read fails the call before its branch writes, but only if that
	// branch is taken. So the past is read first, and a branch that failed to read it is sent empty.
	thenErr, otherwiseErr := c.readPast(p.then), c.readPast(p.otherwise)
	if thenErr == nil {
		addBranch(t, &t.Then, p.then)
	}
	if otherwiseErr == nil {
		addBranch(t, &t.Otherwise, p.otherwise)
	}
	if len(t.Reads) > 1 {
		t.Reads = keys.Normalize(t.Reads)
	}

	if len(t.Conditions)+len(t.Then) == 0 {
		if thenErr != nil {
			return nil, thenErr
		}
		at, err := c.readPresent(p.then, 0, 0)
		return &pb.TxnResult{Succeeded: true, At: at, ReadAt: at}, err
	}
	result, err := c.commit(t)
	switch {
	case err != nil:
		return nil, err
	case result.Succeeded && thenErr != nil:
		return nil, thenErr
	case !result.Succeeded && otherwiseErr != nil:
		return nil, otherwiseErr
	}
	_, err = c.readPresent(p.branch(result.Succeeded), result.ReadAt, result.At)
	if err != nil && result.At != result.ReadAt {
		err = &lostAnswer{result.At, err}
	}
	return result, err
}

// addBranch adds what ops write, and what they read of the present, to a transaction.
func addBranch(t *pb.Txn, writes *[]*pb.Write, ops []op) {
	deleted := map[string]bool{}
	for _, o := range ops {
		if o.query.current() {
			t.Reads = append(t.Reads, o.query.keys())
		}
		if o.write == nil {
			continue
		}
		// etcd lets a branch delete a key twice.
		if o.write.Kind == pb.Write_DELETE {
			if deleted[string(o.write.Key)] {
				continue
			}
			deleted[string(o.write.Key)] = true
		}
		*writes = append(*writes, o.write)
	}
}

func (c *call) commit(t *pb.Txn) (*pb.TxnResult, error) {
	result, err := c.router.Txn(c.ctx, t)
	// The router's other errors all say that nothing was written. A bug's does not.
	if pb.Is(err, pb.Code_INTERNAL) && len(t.Then)+len(t.Otherwise) > 0 {
		return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "%v", err)
	}
	return result, err
}

// readPast answers the queries that name a revision.
func (c *call) readPast(ops []op) error {
	for _, o := range ops {
		if q := o.query; q != nil && !q.current() {
			if _, err := c.read(q, q.revision, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPresent answers the other queries as of at, each seeing the writes before it, which were
// committed at written. If at is 0 there are no writes, and it returns the timestamp that it picked.
func (c *call) readPresent(ops []op, at, written int64) (_ int64, err error) {
	if !slices.ContainsFunc(ops, func(o op) bool { return o.query.current() }) {
		return max(at, c.router.Seen()), nil
	}
	if len(ops) == 1 {
		return c.read(ops[0].query, at, nil)
	}
	if at, err = c.prefetch(ops, at); err != nil {
		return 0, err
	}
	over := &overlay{at: written}
	for _, o := range ops {
		if o.query.current() {
			if _, err := c.read(o.query, at, over); err != nil {
				return 0, err
			}
		}
		over.add(o.write)
	}
	return at, nil
}

// maxPrefetch bounds the keys read at once, whose values arrive before they can be counted against memory.
const maxPrefetch = 16

// prefetch reads the first few single keys in one round, and picks the timestamp if at is 0.
func (c *call) prefetch(ops []op, at int64) (_ int64, err error) {
	var spans []*pb.Span
	var points []*query
	var names [][]byte
	for _, o := range ops {
		if q := o.query; q.current() {
			spans = append(spans, q.keys())
			if q.span == nil && len(points) < maxPrefetch {
				points, names = append(points, q), append(names, q.key)
			}
		}
	}
	if at == 0 && len(points) < len(spans) {
		if at, err = c.router.Instant(c.ctx, keys.Normalize(spans), true); err != nil {
			return 0, err
		}
	}
	if len(points) == 0 {
		return at, nil
	}
	got, err := c.router.Get(c.ctx, names, at)
	if err != nil {
		return 0, err
	}
	for i, q := range points {
		q.version = got.Versions[i]
	}
	return got.At, nil
}
