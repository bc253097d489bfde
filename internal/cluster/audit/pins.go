package audit

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Scans and previews take pins for themselves, too often for each to have an entry. Any program can send the same
// requests, so those are counted as reads are, under its user and address.
func init() {
	logPin[pb.Request_PutPin](func(req *pb.Request) bool {
		return keys.PutsReadersPin(req.GetPutPin())
	}, func(req *pb.Request) change {
		pin := req.GetPutPin().GetPin()
		return inRecords("pin add", quote(pin.GetName()), moment("at", pin.GetAt()), period("for", req.GetPutPin().GetTtl()), spans("keys", pin.GetSpans()))
	})
	logPin[pb.Request_DropPin](func(req *pb.Request) bool {
		return req.GetDropPin().GetNoWait() && keys.IsReadersPin(req.GetDropPin().GetName()) // a person may release one too, but then waits
	}, func(req *pb.Request) change {
		return inRecords("pin release", quote(req.GetDropPin().GetName()))
	})
}

func logPin[Op any](byReader func(*pb.Request) bool, describe func(*pb.Request) change) {
	kinds.Set[Op](&rules, rule{
		read: func(req *pb.Request) string { return when(byReader(req), "reader's pin") },
		change: func(req *pb.Request) change {
			if byReader(req) {
				return change{}
			}
			return describe(req)
		},
	})
}
