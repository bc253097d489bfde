package main

// Faults in sharing a node among its users.
func init() {
	const queues, window = "cluster/fair/fair.go", "cluster/fair/window.go"
	in := func(name, test, file, old, replacement string) fault {
		return fault{name: "fairness: " + name, unit: test, edits: []edit{{file, old, replacement}}}
	}
	faults = append(faults,
		in("a light user is not noticed", "TestAFloodHardlySlowsALightUser", window, "allowed = lightDelay", "allowed = heavyDelay"),
		in("a lone user is held back", "TestALoneUserNeverWaits", window, "regulars < 2", "false"),
		in("a health check holds a service back", "TestAMainServiceNearThePeakIsServedBesideALightUser", window, "u.arrivals >= leastRate", "true"),
		in("a service's queue overflows", "TestAMainServiceNearThePeakIsServedBesideALightUser", window, "now < w.relievedUntil", "false"),
		in("stuck requests fill the window", "TestStuckRequestsLeaveTheWindow", window, "u.inFlight.age()", ""),
		in("a short deadline waits for the head of the queue", "TestWaitsAreBounded", queues, "return u.takeOverdue(now, over)", "return over"),
		fault{name: "fairness: a node ignores rates", scenario: "TestWritesThatWaitForARateApplyOnce", takesPeers: true, edits: []edit{{"cluster/node/fairness.go", "return users[i].Rate", "return 0"}}},
	)
}
