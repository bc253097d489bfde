package main

import "slices"

const (
	resyncFile   = "replication/consensus/resync.go"
	tokensFile   = "kv/replica/restart.go"
	lifetimeFile = "kv/store/restart.go"
)

var (
	noRelay        = []edit{{"replication/consensus.tickRelay", "case g.Led() || !g.resync.admitted:", "case true:"}}
	learnerIgnored = []edit{{resyncFile, "if floor.before(a.last) {", "if floor.before(a.last) && !a.descriptors[0].Member(a.node).GetLearner() {"}}
)

// excusing lets a restarted replica do without the word of each node n of which a condition holds.
func excusing(condition string) []edit {
	return []edit{
		{resyncFile, "&& m.Node != g.env.Node", "$0 && !g.env.Excused(m.Node)"},
		{"replication/consensus.Env", "\t*NodeState", "$0\nExcused func(uint32) bool"},
		{"kv/store.newEnv", "AfterSync: st.syncWaiters.add,", "$0 Excused: s.cfg.Excused,"},
		{"kv/store.Config", "\tLastStop *pb.CleanStop", "$0\nExcused func(uint32) bool"},
		{"cluster/node.open", "LastStop: m.lastStop(),", "$0 Excused: m.excused,"},
		{"cluster/node/known.go", "// sameNodes tells", "func (m *member) excused(id uint32) bool {\n" +
			"nodes := m.known.Load().Nodes\nn := meta.FindNode(nodes, id)\nreturn n != nil && " + condition + "\n}\n$0"},
	}
}

func init() {
	faults = append(faults, []fault{
		// Rules that Ebb once had.
		{name: "restart: a sole voter asks nobody", unit: "TestSoleVoterWaitsForEveryNodeThatItKnowsOf", edits: []edit{
			{resyncFile, "nodes, _ = g.env.Others()", "return nil"},
		}},
		{name: "restart: excusing a lost voter", scenario: "TestOldDiskWhileALostNodeIsStillBeingRebuilt", edits: excusing("n.Gone()")},
		{name: "restart: excusing a voter whose address is taken", scenario: "TestOldDiskWhileAddressesAreSwapped", edits: excusing(
			"slices.ContainsFunc(nodes, func(o *pb.Node) bool { return o.Address == n.Address && o.Revision > n.Revision })")},
		{name: "restart: a new node at an address makes the old one lost", scenario: "TestTwoBootsWithoutTheirVolumes", edits: []edit{
			{"cluster/meta.Register", "id = max(nodes[len(nodes)-1].Id, forgotten.Highest()) + 1",
				"for _, n := range nodes { if n.Address == joiner.Address { n.State = pb.Node_LOST; tx.PutMessage(nodeKey(n.Id), n) } }\n$0"},
		}},
		{name: "restart: a majority besides itself is enough", scenario: "TestOneOfFiveWaitsForAllTheOthers", edits: []edit{
			{resyncFile, "len(g.unheard()) == 0)", "len(g.unheard()) == 0 || len(r.answers) >= 3)"},
		}},
		{name: "restart: a half that comes by snapshot resyncs", scenario: "TestFollowerThatMissedASplitBesideADeadNode", takesPeers: true, edits: []edit{
			{"kv/replica.split", "c.Right.Members = r.bornNow()", ""},
		}},
		{name: "restart: a clean stop leaves no token", scenario: "TestCleanRestartsBesideADeadNode", edits: []edit{
			{lifetimeFile, "s.cleanStop = stop", ""},
		}},

		// Birth and resync.
		{name: "restart: voting from an old disk", scenario: "TestOldDiskDoesNotVote", edits: []edit{
			{"replication/consensus.New", "member.Born == env.Leases.Incarnation()", "true"},
		}},
		{name: "restart: a birth admits every incarnation", scenario: "TestOldDiskOfAHalf", edits: []edit{
			{"replication/consensus.New", "member.Born == env.Leases.Incarnation()", "member.Born != 0"},
		}},
		{name: "restart: asking only whoever is up", scenario: "TestOldDiskDoesNotVote", edits: []edit{
			{resyncFile, "len(g.unheard()) == 0)", "len(r.answers) > 0)"},
		}},
		{name: "restart: asking half of four members", scenario: "TestOldDiskAfterAWriteThatTheOldMembersCommitted", edits: []edit{
			{resyncFile, "len(g.unheard()) == 0)", "len(g.unheard()) == 0 || len(r.answers) >= 2)"},
		}},
		{name: "restart: voting below the floor", scenario: "TestNoTokenBelowTheFloor", edits: []edit{
			{"replication/consensus.mayElect", " && !last.before(g.floor())", ""},
		}},
		{name: "restart: leaving a learner's log out of the floor", unit: "TestLearnersLogCountsTowardsTheFloor", edits: learnerIgnored},
		{name: "restart: voting in the term of admission", unit: "TestRestartToken", edits: []edit{
			{"replication/consensus.mayVote", " || binding && m.Term <= g.resync.term", ""},
		}},
		{name: "restart: reading the log for every question", unit: "TestWaitingReplicaReadsItsLogOnce", edits: []edit{
			{"replication/consensus.after", "err != nil || term != c.scanned.term {", "err != nil || term >= 0 {"},
		}},
		{name: "restart: waiting for a learner that has restarted", scenario: "TestLearnerRestartsBesideADeadVoter", takesPeers: true, edits: []edit{
			{"kv/replica.advanceAdd", ", mv.r.group.Stuck() == m.add:", ":"},
		}},

		// Promotions.
		{name: "promotion: a learner keeps the only copy of a write", scenario: "TestOldDiskAfterAPromotionToThreeVoters", edits: noRelay},
		{name: "promotion: a new voter keeps the longest log", scenario: "TestLeaderStopsBeforeTheNewVoterKnowsOfItsPromotion", edits: noRelay},
		{name: "promotion: a learner's write is outvoted", scenario: "TestOldDiskAfterAPromotionToThreeVoters", edits: slices.Concat(learnerIgnored, noRelay)},

		// Tokens.
		{name: "restart: a token below the floor", scenario: "TestNoTokenBelowTheFloor", edits: []edit{
			{"replication/consensus.deservesToken", "g.caughtUp()", "g.resync.admitted"},
		}},
		{name: "restart: a token is good twice", scenario: "TestTokenIsGoodOnce", edits: []edit{
			{resyncFile, " || a.previous != token.Incarnation", ""},
		}},
		{name: "restart: every voter may vouch", scenario: "TestOnlyTheHolderVouches", edits: []edit{
			{resyncFile, "\ttoken := g.resync.token", "$0\nfor _, a := range g.resync.answers { if token.Incarnation != 0 && a.previous == token.Incarnation { return true } }"},
		}},
		{name: "restart: a token beside older files", scenario: "TestStopRecordBesideOlderFiles", edits: []edit{
			{lifetimeFile, "r == nil || !r.Has(then)", "r == nil"},
		}},
		{name: "restart: a token whatever has become of the members", unit: "TestRestartToken", edits: []edit{
			{resyncFile, "return !votesAs(desc, holder) || !QuorumOf(desc, g.accounted)", "return false"},
		}},
		{name: "restart: a token after any split", unit: "TestWhichReplicasHaveTokens", takesPeers: true, edits: []edit{
			{tokensFile, " && me.Born == t.stop.Incarnation", ""},
		}},
		{name: "restart: promoting a demoted member", unit: "TestDemotedMemberIsNotPromotedEvenInAHalf", takesPeers: true, edits: []edit{
			{"kv/replica.advanceAdd", "case member.Born == 0, ", "case "},
		}},
		{name: "restart: a half has no token", scenario: "TestCleanRestartInTheMiddleOfASplit", takesPeers: true, edits: []edit{
			{tokensFile, "stopped = whole", "_ = whole"},
		}},
		{name: "restart: stopping before a missing half has come", scenario: "TestStopWaitsForAMissingHalf", edits: []edit{
			{"kv/store.Drain", "s.awaitsHalves()", "false"},
		}},

		// Copies from when a range had one voter.
		{name: "restart: a sole voter needs no operator", scenario: "TestCopyFromOneNodeWaitsOutOfReach", edits: []edit{
			{"replication/consensus.AwaitsTrust", "return mayHaveGrown", "return mayHaveGrown && false"},
		}},
		{name: "restart: a single node takes joins", unit: "TestSingleNodeTakesNoJoins", unitIn: "cluster/node", edits: []edit{
			{"cluster/meta.checkMayGrow", "settings.GetSingleNode()", "settings == nil"},
		}},
		{name: "restart: a sole voter keeps what it wrote alone", scenario: "TestCopyThatRanAloneIsRebuilt", edits: []edit{
			{"replication/consensus.sole", "return !g.hasOtherVoter(g.desc) &&", "return false &&"},
		}},

		// Knowing when the next node may stop.
		{name: "restart: a voter counts as soon as its node is up", scenario: "TestHealthyOnlyOnceARestoredNodeHasEveryRange", edits: []edit{
			{"replication/consensus.Behind", "if f.voter && (f.peer.Backs", "if false && (f.peer.Backs"},
		}},

		{name: "restart: any replica's word ends a decommission", scenario: "TestAncientReplicaEndsNoDecommission", edits: []edit{
			{"cluster/control.rangesToPlanFor", "l.picture.vouched[state.Route.Range.Id]", "state.Route.Range.Id != 0"},
		}},

		// Trust.
		{name: "restart: trust ends every floor", unit: "TestTrustExcusesOnlyTheNodesThatItNames", edits: []edit{
			{resyncFile, "latest := g.vouched()", "$0 || g.env.Trust != nil"},
		}},
		{name: "restart: trust beside a holder that is cut off", scenario: "TestTrustBesideAHolderThatIsCutOff", edits: []edit{
			{lifetimeFile, "case len(unnamed) > 0:", "case len(unnamed) < 0:"},
			{lifetimeFile, "s.state.Trust.GetStopped(), word.GetStopped()", "$0, unnamed"}, // or else it excuses nobody
		}},
		{name: "two disks: any two followers commit", unit: "TestWhenFollowersStandInForTheLeadersDisk", edits: []edit{
			{"replication/consensus.bearsOut", " && a.otherIncarnation <= other.incarnation", ""},
		}},
		{name: "two disks: a follower may speak of another node", unit: "TestWhenFollowersStandInForTheLeadersDisk", edits: []edit{
			{"replication/consensus.bearsOut", "a.otherNode == node && ", ""},
		}},
		{name: "two disks: a follower names no incarnation", unit: "TestWhenFollowersStandInForTheLeadersDisk", edits: []edit{
			{"replication/consensus.nameIncarnations", "g.env.Leases.Highest(f.peer.Node)", "0"},
		}},
		{name: "two disks: a change of members commits without its leader", unit: "TestWhenFollowersStandInForTheLeadersDisk", edits: []edit{
			{"replication/consensus.syncedByFollowers", " || n.lastChange > n.applied", ""},
		}},
		{name: "two disks: a stopped disk's buffer grows without bound", unit: "TestWhenFollowersStandInForTheLeadersDisk", edits: []edit{
			{"replication/consensus.syncedByFollowers", " && n.log.NodeUnsynced() <= mostUnsynced", ""},
		}},
		{name: "two disks: one follower is enough", unit: "TestWhenFollowersStandInForTheLeadersDisk", edits: []edit{
			{"replication/consensus.maybeCommit", "return int64(n.synced.index)", "return int64(n.last().index)"},
			{"replication/consensus.maybeCommit", "max(n.synced.index, ", "max(n.last().index, "},
		}},
		{name: "two disks: a leader waits for its own", scenario: "TestWritesGoOnWhileTheLeadersDiskPauses", edits: []edit{
			{"replication/consensus.syncedByFollowers", "len(voters) != 2", "len(voters) != 7"},
		}},
		{name: "restart: trust outlives a restart", scenario: "TestTrustIsForOneIncarnation", edits: []edit{
			{lifetimeFile, "case word.GetIncarnation() != s.boot:", "case false:"},
		}},

		// Addresses.
		{name: "restart: two moves under one revision", unit: "TestBackupMovesAgainBesideANodeThatMissedTheFirstMove", edits: []edit{
			{"cluster/node.claimAddress", "max(self.Revision+1, uint32(r.rt.Wall().Unix()))", "self.Revision+1"},
			{"cluster/node.claimAddress", "\tr.save()", ""},
			{"cluster/node.hear", "news[i].Revision++", ""},
		}},
		{name: "restart: carrying on after a copy has run", scenario: "TestCopyRunsWhileTheOriginalIsPaused", edits: append([]edit{
			{"cluster/node.claimAddress", "if self.Revision != r.revision {", "if false {"},
		}, anyIncarnation...)}, // the order of incarnations would notice too
		{name: "restart: a range on two stand-ins", scenario: "TestTwoBootsWithoutTheirVolumes", edits: []edit{
			{"cluster/placement.secondStandIn", "return n.StandIn && ", "return false && "},
		}},
	}...)
}
