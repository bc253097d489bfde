package audit

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A check logs its own freezes. Its expressions are left out, since they may quote a value.
func init() {
	logChange[pb.Request_AddCheck]((*pb.Request).GetAddCheck, func(add *pb.AddCheck) change {
		c := add.GetCheck()
		return inRecords("check add", quote(c.GetName()), when(c.GetFreezeAfter() > 0, fmt.Sprint("freeze after ", c.GetFreezeAfter())), period("for", c.GetFreezeFor()),
			when(c.GetFreezeUntagged(), "freeze untagged"), when(c.GetAcceptExisting(), "accept existing"), spans("keys", c.GetSpans()))
	})
	logChange[pb.Request_RemoveCheck]((*pb.Request).GetRemoveCheck, named[*pb.RemoveCheck]("check remove"))
	logChange[pb.Request_ClearCheck]((*pb.Request).GetClearCheck, named[*pb.ClearCheck]("check clear"))
	logRead[pb.Request_ListBreaks](func(*pb.Request) string { return "breaks" })
	skip[pb.Request_ListChecks]("it changes nothing, and gives only counts")
}
