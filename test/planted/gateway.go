package main

func init() {
	faults = append(faults, []fault{
		{name: "a gateway passes on the copy of a try that it refused", unit: "TestCopyOfATryThatWasNotDeliveredIsNotPassedOn", edits: []edit{
			{"serve/gateway.Handle", "admitted != nil && !pb.Is(admitted, pb.Code_STALE)", "false"},
		}},
		{name: "a gateway says that a try which it cannot remember was not delivered", unit: "TestCopyOfATryThatWasNotDeliveredIsNotPassedOn", edits: []edit{
			{"serve/gateway.Handle", "e := resp.Error; admitted != nil", "$0 && false"},
		}},
		{name: "a gateway lets one user take all its room", unit: "TestOneUserCannotTakeAnothersRoom", edits: []edit{
			{"serve/gateway.take", "held > max(s.room-s.total, 0)", "s.total > s.room"},
		}},
		{name: "a gateway dials whatever a caller names", unit: "TestCallerCannotHaveItDialAStranger", edits: []edit{
			{"serve/gateway.addressFor", "dir.HasAddress(req.Via)", "true"},
		}},
	}...)
}
