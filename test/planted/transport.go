package main

func init() {
	faults = append(faults, []fault{
		{name: "a call on a connection that failed is said not to have arrived", unit: "TestFailuresSayWhetherTheRequestMayHaveArrived", edits: []edit{
			{"transport.failure", "if p.up {", "if false {"},
		}},
		{name: "a call that was said not to have arrived goes when its connection comes up", unit: "TestCallThatWasNotDeliveredNeverIs", edits: []edit{
			{"transport.tick", "c.drop()", ""},
		}},
		{name: "an end goes on writing into a queue", unit: "TestCallsShareAWriteWhileEarlierOnesAreOverdue", edits: []edit{
			{"transport.markWrite", "f.window.Open(at, f.urgent)", "true"},
		}},
		{name: "a caller is read again only with the next write", unit: "TestACallerIsReadAgainOnceItHasTakenItsAnswers", edits: []edit{
			{"transport.refill", "c.paused &&", "c.paused && len(c.queue) > 0 &&"},
		}},
		{name: "credits never run out", unit: "TestFleetWithLittleRoomRecovers", unitIn: "harness/sim", edits: []edit{
			{"transport/credit.Open", "ungranted < writes", "writes > 0"},
		}},
		{name: "a lack of CPU passes for a full network", unit: "TestAMarkThatWaitsForTheProcessShowsNoQueue", edits: []edit{
			{"transport.takeMark", "late > 0", "false"},
		}},
		{name: "a grant is sent only with an answer", unit: "TestCallsShareAWriteWhileEarlierOnesAreOverdue", edits: []edit{
			{"transport.markWrite", "f.window.Due(at)", "false"},
		}},
		{name: "a caller of the last release is sent marks", unit: "TestACallerWithoutCreditsGetsNoMarks", edits: []edit{
			{"transport.Serve", "; greeting.Credits {", "; true {"},
		}},
		{name: "a long request that found no memory may be served as a copy", unit: "TestTheCopyOfATryThatFoundNoMemoryIsNotServed", unitIn: "serve/server", edits: []edit{
			{"transport.requestTransfer", "Serial: req.Serial, ", ""},
		}},
		{name: "a client may send what only peers may", unit: "TestEachRoleRefusesWhoItShould", edits: []edit{
			{"serve/server.admitNative", "handle = auth.FromClient(handle)", "_ = auth.FromClient"},
		}},
		{name: "a user may open a connection as a node", unit: "TestEachRoleRefusesWhoItShould", edits: []edit{
			{"serve/server.admitNative", "audience := nodes", "audience := users"},
		}},
		{name: "a range's short message passes its long one", unit: "TestEveryRangeKeepsItsOrderAtEverySize", edits: []edit{
			{"transport.sendLong", "bareSize+bytes > maxFrame || l.conn.holdsOrder(order)", "bareSize+bytes > maxFrame"},
		}},
		{name: "a packet that waited for its turn looks late", unit: "TestPacketIsDatedByWhenItLeaves", edits: []edit{
			{"transport.decode", "packet.Sent += int64(waited)", "_ = waited"},
		}},
		{name: "chunks need no credit", unit: "TestShortMessagesPassLongOnes", edits: []edit{
			{"transport.take", "w.inFlight > 0 && w.inFlight+bytes > w.size", "false"},
		}},
	}...)
}
