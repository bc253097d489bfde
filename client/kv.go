package client

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Get returns a key's current version, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key []byte) (Version, error) {
	return c.GetAt(ctx, key, Current)
}

// GetAt returns the version that a key held at a timestamp, or ErrNotFound. If the key had been
// deleted, the version returned with the error says when and by whom.
func (c *Client) GetAt(ctx context.Context, key []byte, at Timestamp) (Version, error) {
	result, err := c.get(ctx, [][]byte{key}, at, route.ReadOptions{})
	if err != nil {
		return Version{}, err
	}
	v := versionOf(result.Versions[0])
	if !v.Exists {
		return v, errorf(ErrNotFound, "the key %q does not exist", key)
	}
	return v, nil
}

// GetMany reads keys at one timestamp, which it returns. There is a version for each key, in the
// same order; an absent key is not an error.
func (c *Client) GetMany(ctx context.Context, keys [][]byte, at Timestamp) (versions []Version, readAt Timestamp, err error) {
	result, err := c.get(ctx, keys, at, route.ReadOptions{})
	if err != nil {
		return nil, 0, err
	}
	return each(result.Versions, versionOf), Timestamp(result.At), nil
}

func (c *Client) get(ctx context.Context, ks [][]byte, at Timestamp, opts route.ReadOptions) (*pb.GetResult, error) {
	if err := keys.CheckRead(ks, at.wire()); err != nil {
		return nil, failure(ctx, err)
	}
	opts.AsOfNow = at == AsOfNow
	result, err := c.router.Get(ctx, ks, at.wire(), opts)
	return result, failure(ctx, err)
}

// Put sets a key's value, and returns the commit timestamp.
func (c *Client) Put(ctx context.Context, key, value []byte) (Timestamp, error) {
	return c.write(ctx, pb.Write_PUT, key, value)
}

// Delete deletes a key, whether or not it exists, and returns the commit timestamp.
func (c *Client) Delete(ctx context.Context, key []byte) (Timestamp, error) {
	return c.write(ctx, pb.Write_DELETE, key, nil)
}

// Add is a transaction of one [Add]. It returns the key's new number and the commit timestamp.
func (c *Client) Add(ctx context.Context, key []byte, n int64) (sum int64, at Timestamp, err error) {
	result, err := c.Txn(ctx, Txn{Then: []Write{Add(key, n)}})
	if err != nil {
		return 0, 0, err
	}
	return result.Sums[0], result.At, nil
}

// write is Txn for one write, in one allocation.
func (c *Client) write(ctx context.Context, kind pb.Write_Kind, key, value []byte) (Timestamp, error) {
	m := &struct {
		txn   pb.Txn
		then  [1]*pb.Write
		write pb.Write
	}{write: pb.Write{Kind: kind, Key: key, Value: value}}
	m.then[0], m.txn.Then, m.txn.Tag = &m.write, m.then[:], c.tag
	result, err := c.commit(ctx, &m.txn)
	return Timestamp(result.GetAt()), err
}

func checkTxn(t *pb.Txn) error {
	return cmp.Or(keys.CheckTxn(t), keys.CheckOrder(t.Then), keys.CheckOrder(t.Otherwise))
}

func (c *Client) commit(ctx context.Context, t *pb.Txn) (*pb.TxnResult, error) {
	if err := checkTxn(t); err != nil {
		return nil, failure(ctx, err)
	}
	if t.Force || c.force { // it means nothing until counters can be declared, and an older node would refuse it
		var err error
		if t.Force, err = c.reached(ctx, pb.GateCounters); err != nil {
			return nil, err
		}
	}
	result, err := c.router.Txn(ctx, t)
	return result, failure(ctx, err)
}

// Now returns a timestamp at or above that of every acknowledged write.
func (c *Client) Now(ctx context.Context) (Timestamp, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Now{Now: &pb.Now{}}})
	return Timestamp(resp.GetAt()), err
}

// Clock returns cluster time, from a node that is in touch with most others if there is one. Unlike Now it works while
// ranges are down, and may be a little behind the latest write. Use Ago to turn "five minutes ago" into a timestamp.
func (c *Client) Clock(ctx context.Context) (Timestamp, error) {
	clocks, err := c.sharedClocks(ctx, func(Clocks) error { return nil })
	return clocks.Now, err
}

// NodeClock returns the time on any one node's clock, for display. That of a node which is starting or cut off can be far behind.
func (c *Client) NodeClock(ctx context.Context) (Timestamp, error) {
	_, now, err := c.router.Survey(ctx)
	return Timestamp(now), failure(ctx, err)
}
