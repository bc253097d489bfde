package chain

import (
	"encoding/binary"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Once a rewind that discards dependents has been planned, its exceptions are the only good transactions that it concerns. They are
// stored with only the low bits of their timestamps, so each stands for a suspect in every 71 minutes since the rewind's To.

const mostSuspects, period = 16 << 10, 1 << 32

// Narrow gives such a rule the suspects that its exceptions may be, unless those are many. It returns any other as it is.
func (e Exceptions) Narrow(r *pb.Rule, to, at int64) *pb.Rule {
	if r.GetDependents() != pb.Rule_UNDO {
		return r
	}
	var times []byte
	for _, piece := range e {
		if piece.Shelved != nil || len(piece.Times) < len(piece.Transactions)/2 || len(times)+len(piece.Times) > 4*mostSuspects {
			return r
		}
		times = append(times, piece.Times...)
	}
	return narrow(r, times, 4, to, at)
}

// NarrowTo is Narrow for exceptions that are one set.
func NarrowTo(set keys.TransactionSet, r *pb.Rule, to, at int64) *pb.Rule {
	return narrow(r, set, keys.TransactionBytes, to, at)
}

// narrow takes entries of some size, each of which ends in the low bits of a timestamp.
func narrow(r *pb.Rule, packed []byte, size int, to, at int64) *pb.Rule {
	if r.GetDependents() != pb.Rule_UNDO || r.Undoes != 0 || int64(len(packed)/size)*(1+(at-to)/period) > mostSuspects {
		return r
	}
	s := &pb.Suspects{Until: at}
	for ; len(packed) >= size; packed = packed[size:] {
		for t := at - int64(uint32(at)-binary.BigEndian.Uint32(packed[size-4:])); t > to; t -= period {
			s.Times = append(s.Times, t)
		}
	}
	slices.Sort(s.Times)
	return r.Suspecting(s)
}
