package client

import (
	"context"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// versioned leaves out of requests the hints that a node of cluster version 2 would refuse as unknown fields,
// until a response has shown that the cluster has no such node.
type versioned struct {
	route.Network
	current atomic.Bool
}

// versionedUploader is for a network that times long writes itself.
type versionedUploader struct {
	*versioned
	uploader route.Uploader
}

func withVersions(network route.Network) route.Network {
	n := &versioned{Network: network}
	if uploader, ok := network.(route.Uploader); ok {
		return versionedUploader{n, uploader}
	}
	return n
}

func (n *versioned) Send(address string, req *pb.Request, done func(*pb.Response)) {
	n.Network.Send(address, req, n.fit(req, done))
}

func (n versionedUploader) Upload(address string, req *pb.Request, date func() int64, done func(*pb.Response)) {
	n.uploader.Upload(address, req, date, n.fit(req, done))
}

// fit takes the hints out of a request if it must, and returns what to call with the response.
func (n *versioned) fit(req *pb.Request, done func(*pb.Response)) func(*pb.Response) {
	if n.current.Load() {
		return done
	}
	// A try has a request and a transaction of its own, but shares any other operation.
	if t := req.GetTxn(); t != nil {
		t.Age = 0
	} else if get := req.GetGet(); get.GetClaim().GetLifeMs() != 0 {
		get = get.CloneVT()
		get.Claim.LifeMs, req.Op = 0, &pb.Request_Get{Get: get}
	}
	return func(resp *pb.Response) {
		if resp.ClusterVersion >= pb.Version3 {
			n.current.Store(true)
		}
		done(resp)
	}
}

// fitRewind makes sure that every node can read a request about a rewind. A bound is too important to go on a guess, so it asks for the version.
func (c *Client) fitRewind(ctx context.Context, start *pb.StartRewind) error {
	if start.Seen == nil && !start.FoundTo && start.Filter.GetTransaction() == 0 {
		return nil
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	if err != nil {
		return err
	}
	return failure(ctx, fitRewindTo(resp.GetPolicy(), start))
}

// fitRewindTo refuses a rewind of one transaction below version 3. Any other goes without the newer fields, since an upgrade must not hold it up.
func fitRewindTo(policy *pb.Policy, start *pb.StartRewind) error {
	if start.Filter.GetTransaction() != 0 {
		return policy.Require(pb.Version3, "a rewind of one transaction")
	}
	if policy.ClusterVersion() < pb.Version3 {
		start.Seen, start.FoundTo = nil, false
	}
	return nil
}
