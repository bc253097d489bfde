package etcdapi

import (
	"errors"
	"fmt"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/ebbkv/ebb/internal/serve/auth"
)

// The calls here are those that clients make on connecting, and that etcdctl's endpoint commands make.

// protocolVersion is the release of etcd whose protocol this is. Clients may refuse an older one.
const protocolVersion = "3.7.0"

// authenticate hands a user's token back, since every node already knows it.
func (c *call) authenticate(req *etcd.AuthenticateRequest) (*etcd.AuthenticateResponse, error) {
	if !c.guard.Secure() {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	_, err := c.guard.LoginPassword(auth.TLSOf(c.ctx), req.Name, req.Password)
	switch {
	case errors.Is(err, auth.ErrUsersUnknown):
		return nil, err
	case err != nil:
		c.guard.NoteRefusal(auth.SessionOf(c.ctx), "Authenticate", err)
		return nil, rpctypes.ErrGRPCAuthFailed
	}
	return &etcd.AuthenticateResponse{Header: c.header(c.router.Seen()), Token: req.Password}, c.port.LoggedIn(c.ctx)
}

// memberList names the nodes that clients should use.
func (c *call) memberList(*etcd.MemberListRequest) (*etcd.MemberListResponse, error) {
	cluster, _, err := c.router.Survey(c.ctx)
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if c.guard.Secure() {
		scheme = "https://"
	}
	resp := &etcd.MemberListResponse{Header: c.header(c.router.Seen())}
	if c.guard.AtGateway() { // a client that follows the list is to stay here
		resp.Members = []*etcd.Member{{Name: "gateway", ClientURLs: []string{scheme + connIn(c.ctx).LocalAddr().String()}}}
		return resp, nil
	}
	for _, node := range cluster.GetNodes() {
		if !node.Gone() {
			urls := []string{scheme + node.Address}
			resp.Members = append(resp.Members, &etcd.Member{ID: uint64(node.Id), Name: fmt.Sprint("node-", node.Id), PeerURLs: urls, ClientURLs: urls})
		}
	}
	return resp, nil
}

// status tells no more than the metrics, which any user may read. The leader is the meta range's.
func (c *call) status(*etcd.StatusRequest) (*etcd.StatusResponse, error) {
	node, err := c.node.Status(c.ctx)
	if err != nil {
		return nil, err
	}
	size, meta := int64(node.GetStore().GetDiskBytes()), c.router.Directory().Meta()
	return &etcd.StatusResponse{
		Header: c.header(c.router.Seen()), Version: protocolVersion, DbSize: size, DbSizeInUse: size,
		Leader: uint64(meta.GetLeader()), RaftTerm: meta.GetTerm(),
	}, nil
}

// alarm lists none. An alarm is a state that an operator must clear, and Ebb has no such state.
func (c *call) alarm(req *etcd.AlarmRequest) (*etcd.AlarmResponse, error) {
	if req.Action != etcd.AlarmRequest_GET {
		return nil, unsupported("changing an alarm")
	}
	return &etcd.AlarmResponse{Header: c.header(c.router.Seen())}, nil
}
