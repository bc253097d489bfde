package main

func init() {
	faults = append(faults, []fault{
		{name: "pace: a round that is put off counts as heard", scenario: "TestLaterWriteIsStampedLaterThoughItsRoundIsPutOff", edits: []edit{
			{"kv/order.ServeOrdered", "u.writes[n].ordering.round <= heard", "(u.writes[n].ordering.round <= heard || s.node.RoundPutOff)"},
		}},
		{name: "pace: on a slow network the fence reads nothing", scenario: "TestRepairsOnASlowNetwork", edits: []edit{
			{"cluster/rewind/last_round.go", "len(fenced) == 0 {", "len(fenced) == 0 || l.quick != quickRound {"},
		}},
		{name: "pace: a read that is passed on is a little old", scenario: "TestReadsThatASlowNodePassesOnAreLinearizable", edits: []edit{
			{"cluster/node.delegateInstant", "resp.GetAt()", "resp.GetAt() - 300_000"},
		}},
	}...)
}
