package main

func init() {
	faults = append(faults, []fault{
		{name: "a copy does not wait for a lock that will leave its receipt", edits: []edit{
			{"kv/replica.mayLeaveReceipt", "return r.locks.contains(holds)", "return false"},
		}},
		{name: "a failed condition leaves no receipt", edits: []edit{
			{"kv/replica.commitMember", " && t.Idempotency == nil", ""},
		}},
		{name: "a snapshot leaves out the receipts", edits: []edit{
			{"storage/mvcc.NewOutgoing", "s == User", "false"},
		}},
		{name: "a resent write that was taken back gets its first answer", edits: []edit{
			{"storage/mvcc.isOff", "!c.Writes[i].On", "false"},
		}},
	}...)
}
