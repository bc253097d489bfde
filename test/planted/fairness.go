package main

// Faults in sharing a node among its users.
func init() {
	const queues, window, flood = "cluster/fair/fair.go", "cluster/fair/window.go", "cluster/fair/flood.go"
	in := func(name, test, file, old, replacement string) fault {
		return fault{name: "fairness: " + name, unit: test, edits: []edit{{file, old, replacement}}}
	}
	faults = append(faults,
		in("a light user is not noticed", "TestAFloodHardlySlowsALightUser", window, "allowed = lightDelay", "allowed = heavyDelay"),
		in("a lone user is held back", "TestALoneUserNeverWaits", window, "regulars < 2", "false"),
		in("a health check holds a flood back", "TestNobodyIsHeldBackForAHealthCheck", window, "u.arrivals >= leastRate", "true"),
		in("a busy service counts as a flood", "TestAMainServiceNearThePeakIsServedBesideALightUser", window, "return u.pile.stays", "return true"),
		in("a stall counts as a flood", "TestAMainServiceWorksOffAStallAtFullSpeed", flood, "p.grace == 0", "true"),
		in("grace has no end", "TestAServiceThatTurnsIntoAFloodIsHeldBackAfterItsGrace", flood, "max(p.grace-elapsed, 0)", "max(p.grace, 0)"),
		in("a flood earns no grace", "TestAServiceThatHasBeenOverThePeakIsNotHeldBackAfterwards", flood, "p.started > 0", "$0 && !p.stays"),
		in("a service's queue overflows", "TestAMainServiceWorksOffAStallAtFullSpeed", window, "now < w.relievedUntil", "false"),
		in("stuck requests fill the window", "TestStuckRequestsLeaveTheWindow", window, "u.inFlight.age()", ""),
		in("a short deadline waits for the head of the queue", "TestWaitsAreBounded", queues, "return u.takeOverdue(now, over)", "return over"),
		fault{name: "fairness: a node ignores rates", scenario: "TestWritesThatWaitForARateApplyOnce", takesPeers: true, edits: []edit{{"cluster/node/fairness.go", "return users[i].Rate", "return 0"}}},
	)
}
