package etcdapi

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// tagHeader is the request metadata that tags a call's writes.
const tagHeader = "ebb-tag"

// run carries out a plan, and leaves the answers in the queries of the branch taken.
func (c *call) run(p *plan) (*pb.TxnResult, error) {
	t := &pb.Txn{Conditions: p.conditions, User: c.user.Name}
	if tags := metadata.ValueFromIncomingContext(c.ctx, tagHeader); len(tags) > 0 {
		t.Tag = tags[len(tags)-1]
	}
	// In etcd, a revision that cannot be read fails the call before its branch writes, but only if that
	// branch is taken. So the past is read first, and a branch that failed to read it is sent empty.
	thenErr, otherwiseErr := c.readPast(p.then), c.readPast(p.otherwise)
	for _, err := range [...]error{thenErr, otherwiseErr} {
		if pb.Is(err, pb.Code_DENIED) { // a gateway learns only now what a node knows before it runs anything
			return nil, err
		}
	}
	if thenErr == nil {
		addBranch(t, &t.Then, p.then)
	}
	if otherwiseErr == nil {
		addBranch(t, &t.Otherwise, p.otherwise)
	}
	if len(t.Reads) > 1 {
		t.Reads = keys.Normalize(t.Reads)
	}
	if len(t.Then) == 0 && len(t.Conditions)+len(t.Reads) > 0 { // a range does so for a write
		c.node.HearKeepers(c.ctx)
	}

	if len(t.Conditions)+len(t.Then) == 0 {
		if thenErr != nil {
			return nil, thenErr
		}
		return c.readOnly(p.then, t.Reads)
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
	if len(t.Reads) > 0 {
		_, err = c.readPresent(p.branch(result.Succeeded), result.ReadAt, result.At)
	}
	if err != nil && result.At != result.ReadAt {
		err = &lostAnswer{result.At, err}
	}
	return result, err
}

// readOnly is run for a plan that neither compares nor writes, and so needs no transaction.
func (c *call) readOnly(ops []op, spans []*pb.Span) (_ *pb.TxnResult, err error) {
	// The first read may pick the timestamp only if it is the only one: a single query, or one batch of keys.
	var at int64
	scans := slices.ContainsFunc(ops, func(o op) bool { return o.query.span != nil })
	if len(spans) > 0 && len(ops) > 1 && (scans || len(ops) > batchKeys) {
		if at, err = c.router.Instant(c.ctx, spans, true); err != nil {
			return nil, err
		}
	}
	if len(spans) == 0 {
		if at, err = c.revisionAfter(ops); err != nil {
			return nil, err
		}
	}
	at, err = c.readPresent(ops, at, 0)
	return &pb.TxnResult{Succeeded: true, At: at, ReadAt: at}, err
}

// revisionAfter returns the header's revision for ops that read only the past. Without the timekeepers, their ranges' leaders give it.
func (c *call) revisionAfter(ops []op) (int64, error) {
	if len(ops) == 0 {
		return clusterNow(c.ctx, c.router)
	}
	var spans []*pb.Span
	var latest int64
	for _, o := range ops {
		spans, latest = append(spans, o.query.keys()), max(latest, o.query.revision)
	}
	c.node.HearKeepers(c.ctx)
	at, err := c.router.Instant(c.ctx, keys.Normalize(spans), false)
	return max(at, latest), err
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
	waiting, err := c.awaitCaller(t)
	if err != nil {
		return nil, err
	}
	session := auth.SessionOf(c.ctx)
	origin := &route.Origin{Expires: c.expires, Waiting: waiting, Login: session.Login(), Allowed: func() error {
		if _, err := c.port.DateOf(c.ctx); err != nil {
			return err
		}
		u, err := session.Acting()
		if err != nil || u == c.user {
			return err
		}
		return u.NeedTxn(t)
	}}
	result, err := c.router.Txn(route.WithOrigin(c.ctx, origin), t)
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

// batchKeys bounds the keys of one Get, whose values arrive before they can be counted against memory. More come in pages.
// A range answers a Get of twelve of the largest values, and no more.
const batchKeys = 12

// readPresent answers the other queries as of at, each seeing the writes before it, which were
// committed at written. If at is 0 there are no writes, and it returns the timestamp that it picked.
func (c *call) readPresent(ops []op, at, written int64) (_ int64, err error) {
	if at, err = c.prefetch(ops, at); err != nil {
		return 0, err
	}
	over := &overlay{at: written}
	for _, o := range ops {
		if o.query.current() {
			if at, err = c.read(o.query, at, over); err != nil {
				return 0, err
			}
		}
		over.add(o.write)
	}
	return at, nil
}

// prefetch reads the current single keys of ops together.
func (c *call) prefetch(ops []op, at int64) (int64, error) {
	var points []*query
	var names [][]byte
	for _, o := range ops {
		if q := o.query; q.current() && q.span == nil {
			points, names = append(points, q), append(names, q.key)
		}
	}
	if len(points) < 2 {
		return at, nil
	}
	if len(points) > batchKeys {
		for _, keysOnly := range []bool{true, false} {
			alike := slices.DeleteFunc(slices.Clone(points), func(q *query) bool { return (q.keysOnly || q.countOnly) != keysOnly })
			if err := c.prefetchPages(alike, keysOnly, at); err != nil {
				return 0, err
			}
		}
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

// prefetchPages reads many single keys as one scan, which counts their values against memory as they come.
func (c *call) prefetchPages(points []*query, keysOnly bool, at int64) error {
	all := &query{keysOnly: keysOnly, named: true}
	spans := make([]*pb.Span, len(points))
	for i, q := range points {
		spans[i] = q.keys()
	}
	if _, err := c.scan(all, keys.Normalize(spans), at); err != nil {
		return err
	}
	used := make([]bool, len(all.kvs)) // a key that is asked for again takes room in the answer again
	for _, q := range points {
		q.version = &pb.Version{}
		if i, found := slices.BinarySearchFunc(all.kvs, q.key, func(kv *mvccpb.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) }); found {
			q.version = &pb.Version{Exists: true, Value: all.kvs[i].Value, At: all.kvs[i].ModRevision}
			q.counted, used[i] = !used[i], true
		}
	}
	return nil
}
