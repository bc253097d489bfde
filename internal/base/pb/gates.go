package pb

// A Gate holds a feature back until the cluster version says that every node understands it. Its value is that version.
//
// Whatever a node of the last release would misread, refuse or apply differently needs one: a field of a request, a command in a
// range's log, a stored record. Code asks Policy.Allows or Policy.Require with the feature's gate, and never names the version.
// An older node refuses a client's unknown fields, but ignores a node's, and the console and etcd's protocol send as a node.
// When the oldest supported release has the version, the gate is deleted, with the code that ran while it was shut.
type Gate uint32

// The gates of cluster version 6. Each says what a node of release 0.5.0 would get wrong.
const (
	// GateAbridged is for the notes in the index of changes, which it would misread, and for the fields by which a query reads less:
	// ChainsQuery.abridged, Rule.suspects and the estimates.
	GateAbridged Gate = Version6
	// GateCounters is declared counters. It would drop the setting, accept a write that lowers one, and set them back in a repair.
	GateCounters Gate = Version6
	// GateChecks: it would answer a check's query with plain versions, in which the check would find no break.
	GateChecks Gate = Version6
	// GateIndexes: it would drop their declarations from the settings, and keep no postings up to date.
	GateIndexes Gate = Version6
	// GateFix is for fixes. It would take one's record for a rewind's, and refuse its requests.
	GateFix Gate = Version6
	// GateRecovery is tested on the builds of the nodes that remain, since the lost ones hold the cluster version back.
	// An older node would admit a folder that the recovery has forgotten, and report no unconfirmed write.
	GateRecovery Gate = Version6
	// GateUntraced is for Settings.untraced_until. An older node would drop it, and run a resend that it cannot recognise.
	GateUntraced Gate = Version6
	// GateReceiptKeys: it would refuse a transaction that is anchored at a receipt key, or that has an idempotency key and no writes.
	// It would also remember a failure that is to be forgotten, and miss the receipt of a try that is not among the decisions.
	GateReceiptKeys Gate = Version6
	// GateFormTickets is for Request.ticket. An older node would refuse it, and its listings would void none.
	GateFormTickets Gate = Version6
	// GateBackupHistory is for ListBackupFiles and SearchBackup. It would refuse them.
	GateBackupHistory Gate = Version6
	// GateGateway is for Request.token and Hello.who. It would refuse them.
	GateGateway Gate = Version6
)

// The gates of cluster version 7. Each says what a node of release 0.6.0 would get wrong.
const (
	// GateExpressions is for new checks and fixes. It would read no date, write an amount as a string without its places, and nest a whole value.
	GateExpressions Gate = Version7
	// GateOtherRanges is for FindLeader.others, which it would refuse.
	GateOtherRanges Gate = Version7
	// GateCensusCaches is for UseCache, which it would refuse, and for the fields of CountSlice that fill and name the caches.
	GateCensusCaches Gate = Version7
	// GateFixBounds is for FixPiece.bounds. As a leader it would log them, and then stop, as would its followers.
	GateFixBounds Gate = Version7
	// GateFixErasures is for FixQuery.sees_erased, FixWork.withdraw and FixWork.erased, which it would refuse.
	GateFixErasures Gate = Version7
	// GateFixEarlier is for FixQuery.earlier, which it would refuse.
	GateFixEarlier Gate = Version7
	// GateFixWrites is for ChangesQuery.written, which it would refuse.
	GateFixWrites Gate = Version7
	// GateCounterRules is for CounterRules, which it could neither log nor apply, and for the settings that go with them.
	GateCounterRules Gate = Version7
	// GateIfNewest is for StartRewind.if_newest. An older node would refuse it, or start the job regardless.
	GateIfNewest Gate = Version7
	// GatePinGrants is for PinRecord.granted. An older node could not read such a record.
	GatePinGrants Gate = Version7
	// GateScriptSearch is for SearchBackup.deletions and others. It would refuse them.
	GateScriptSearch Gate = Version7
	// GateScrubbedSnapshots is for SnapshotChunk.scrubbed. It would refuse the offer.
	GateScrubbedSnapshots Gate = Version7
	// GateCheckFreezes is for Freeze.check. It could not read such a record.
	GateCheckFreezes Gate = Version7
	// GateUnrelatedFixes is for Fix.unrelated. It would refuse it.
	GateUnrelatedFixes Gate = Version7
	// GateWriteLimits is for Probe.limit. It would take that for a plain probe, and wait for locks.
	GateWriteLimits Gate = Version7
	// GateClearSeen is for ClearCheck.until. It would refuse it.
	GateClearSeen Gate = Version7
	// GateRulings is for ChainsQuery.rulings and Account.ruled. It would let an undo reverse a later rewind.
	GateRulings Gate = Version7
	// GateReversals is for ChainsQuery.ties. It would let a repair take back an add that a fix has reversed.
	GateReversals Gate = Version7
	// GateTurns is for a transaction that has a claim and does not yield. It would have it wait for its own turn to run out.
	GateTurns Gate = Version7
	// GateDraftNonces is for DraftTxn.nonce. It would leave that out of the transaction's id, and so commit the transaction again.
	GateDraftNonces Gate = Version7
	// GateJobPlaces is for Lookup.job and Control.take_over, which it would refuse.
	GateJobPlaces Gate = Version7
	// GateStagingByNode is for a rewind's Stage as a wide request. It would refuse it.
	GateStagingByNode Gate = Version7
	// GateNewest opens with the newest version of this build. It is for tests and tools that wait for every feature.
	GateNewest Gate = Version7
)

// OpenAt reports whether the feature may be used at a cluster version.
func (g Gate) OpenAt(version uint32) bool { return version >= uint32(g) }

// Allows reports whether a feature may be used, as of the policy's reading.
func (p *Policy) Allows(g Gate) bool { return g.OpenAt(p.ClusterVersion()) }

// Require refuses a feature, such as "an add", whose gate is still shut.
// Callers try again, since the version moves within seconds of the last node's upgrade.
func (p *Policy) Require(g Gate, feature string) error {
	if p.Allows(g) {
		return nil
	}
	return Errorf(Code_UNAVAILABLE, "%s needs cluster version %d, and the cluster is at %d until every node has run this build; "+
		"`ebb status` names those that have not: start or upgrade each, or run `ebb nodes lost` for one that is gone for good",
		feature, g, p.ClusterVersion())
}
