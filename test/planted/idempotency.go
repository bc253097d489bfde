package main

func init() {
	const node = "cluster/node"
	faults = append(faults, []fault{
		{name: "a copy does not wait for a lock that will leave its receipt", edits: []edit{
			{"kv/replica.mayLeaveReceipt", "return d.r.lockTable().Contains(holds)", "return false"},
		}},
		{name: "a new leader takes an older dated key for new", edits: []edit{
			{"kv/replica.firstCopy", "max(d.r.lead.began, k.forgotten)", "k.forgotten"},
		}},
		{name: "a leader takes a dated key that it has forgotten for new", unit: "TestScripts/idempotency", unitIn: "kv/replica", edits: []edit{
			{"kv/replica.firstCopy", "max(d.r.lead.began, k.forgotten)", "d.r.lead.began"},
		}},
		{name: "every copy with a dated key passes for the first", edits: []edit{
			{"kv/replica.firstCopy", "len(k.newer) > before", "len(k.newer) >= before"},
		}},
		{name: "a failed condition leaves no receipt", edits: []edit{
			{"kv/commit.commitMember", " && !keys.UsesUpKey(t, v.Holds)", ""},
		}},
		{name: "a caller's key is looked for only under the first write", unit: "TestOneMessageIsBilledOnceWhateverItsHandlersWrite", unitIn: node, edits: []edit{
			{"kv/replica.forwards", "keys.HasCallersKey(t) &&", "false &&"},
		}},
		{name: "a locked receipt key gets no receipt", unit: "TestOneMessageIsBilledOnceWhateverItsHandlersWrite", unitIn: node, edits: []edit{
			{"kv/commit.lockedPart", "t.Idempotency, t.AtReceiptKey", "t.Idempotency, false"},
		}},
		{name: "a forwarded transaction is not renewed", unit: "TestForwardedLargeTransactionIsRenewed", unitIn: node, edits: []edit{
			{"kv/txn.Forward", "moved.SizeVT() >= route.LargeTxn", "moved.SizeVT() < route.LargeTxn"},
		}},
		{name: "a leader that has not heard of the version stops forwarding", unit: "TestScripts/idempotency", unitIn: "kv/replica", edits: []edit{
			{"kv/replica.forwards", "r.applied.ForwardsKeys ||", "false ||"},
		}},
		{name: "a leader that has not heard of the version runs a transaction function", unit: "TestScripts/idempotency", unitIn: "kv/replica", edits: []edit{
			{"kv/replica.findReceipt", "(t.Idempotency.ForgetFailure ||", "(false ||"},
		}},
		{name: "a snapshot leaves out the receipts", edits: []edit{
			{"storage/mvcc.NewOutgoing", "s == User", "false"},
		}},
		{name: "a resent write that was taken back gets its first answer", edits: []edit{
			{"storage/mvcc.isOff", "!c.Writes[i].On", "false"},
		}},
	}...)
}
