package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// permitKeys sign a user's permits.
type permitKeys struct {
	// lasting outlives changes of rights and of root's token. A record has no secret for it below cluster version 3.
	lasting []byte
	// interim serves until then. It comes from root's hash, which every node has and no other user does,
	// and from the grants, so that an old permit does not open the past of a new prefix.
	interim []byte

	grants []*pb.Grant
	// settled is when the user last gained keys to read.
	settled int64
}

func newPermitKeys(record *pb.User, root []byte) permitKeys {
	k, bare := permitKeys{grants: record.Grants}, &pb.User{Name: record.Name, TokenHash: record.TokenHash}
	for _, g := range record.Grants {
		k.settled, bare.Grants = max(k.settled, g.ReadableSince), append(bare.Grants, &pb.Grant{Prefix: g.Prefix, Rights: g.Rights})
	}
	encoded, _ := bare.MarshalVT() // it cannot fail
	if k.interim = sign(root, encoded); len(record.PermitKey) > 0 {
		k.lasting = sign(record.PermitKey, record.TokenHash)
	}
	return k
}

// permit returns the signature that lets u read as of a timestamp.
func (u *User) permit(at int64) uint64 {
	if u.permits.lasting == nil {
		return signTime(u.permits.interim, at)
	}
	return signTime(u.permits.lasting, at)
}

// asOf returns the right that reading as of a timestamp needs, and the user as the request's permit makes it.
func (u *User) asOf(at int64, req *pb.Request) (*User, pb.Grant_Right) {
	k := &u.permits
	switch lasting := req.Permit != 0 && k.lasting != nil && req.Permit == signTime(k.lasting, at); {
	case at == 0, lasting && at >= k.settled:
		return u, pb.Grant_READ
	case lasting:
		then := *u
		spans := append([]*pb.Span(nil), u.spans[pb.Grant_HISTORY]...)
		for _, g := range k.grants {
			if g.Gives(pb.Grant_READ) && g.ReadableSince <= at {
				spans = append(spans, keys.Prefix(g.Prefix))
			}
		}
		then.spans[pb.Grant_HISTORY] = keys.Normalize(spans)
		return &then, pb.Grant_HISTORY
	case req.Permit != 0 && req.Permit == signTime(k.interim, at):
		return u, pb.Grant_READ
	}
	return u, pb.Grant_HISTORY
}

func signTime(key []byte, at int64) uint64 {
	return binary.BigEndian.Uint64(sign(key, binary.BigEndian.AppendUint64(nil, uint64(at))))
}

func sign(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}
