// Package kindstest lists the request kinds for tests that none is left out.
package kindstest

import "github.com/ebbkv/ebb/internal/base/pb"

// Requests returns an empty request of each kind that the protocol has.
func Requests() (all []*pb.Request) {
	ops := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		req := new(pb.Request)
		req.ProtoReflect().Mutable(ops.Get(i))
		all = append(all, req)
	}
	return all
}
