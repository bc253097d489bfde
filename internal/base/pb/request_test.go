package pb

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

// usualRequests has every field that DecodeUsualRequest reads itself. The first two are a get and a put.
func usualRequests(t testing.TB) (all [][]byte) {
	entry, key := usualEntry().Commands, []byte("key")
	lock := entry[1].Lock
	txn := &Txn{
		Client: 1, Sequence: 2, Start: 3, Sent: 4, Age: 5, Tag: "tag", User: "ann", Alone: true, Anchor: key, Then: entry[0].Writes,
		Conditions: []*Condition{{Key: key, At: 1}, {Target: Condition_NUMBER, Comparison: Condition_AT_MOST, Key: key, Value: []byte("v"), Number: -3}},
	}
	group := &Group{
		Members: []*Txn{txn, {}, txn}, Span: lock.Spans[0], Awaited: [][]byte{key, key}, Age: 6, Urgent: true, Delegated: true, Clearing: true,
		FollowsHigh: 7, FollowsLow: 8, Locked: []*Locked{{Key: key, Version: &Version{At: 1}}},
	}
	for _, op := range []isRequest_Op{
		&Request_Get{&Get{Keys: [][]byte{key}}},
		&Request_Txn{&Txn{Client: 1, Then: entry[0].Writes[:1]}},
		&Request_Get{&Get{Keys: [][]byte{key, []byte("other")}, At: 5}},
		&Request_Txn{txn},
		&Request_Prepare{&Prepare{Lock: lock, Holding: true, Group: group}},
		&Request_Commit{&Commit{Id: lock.Id, Anchor: key, Deadline: 9, Prepared: lock.Spans, Group: group}},
		&Request_Resolve{&Resolve{Id: lock.Id, Spans: lock.Spans, Outcome: entry[2].Resolve.Outcome}},
	} {
		req := &Request{Id: 1, Node: 2, Cluster: 3, Clock: 4, TimeoutMs: 5, Serial: 6, Op: op}
		if req.GetCommit() != nil {
			req.Call = &Call{Client: 7}
		}
		data, err := req.MarshalVT()
		if err != nil || DecodeUsualRequest(data) == nil {
			t.Fatalf("%v is not usual: %v", op, err)
		}
		all = append(all, data)
	}
	return all
}

func TestAGetOrAPutIsDecodedInTwoAllocations(t *testing.T) {
	for _, data := range usualRequests(t)[:2] {
		if n := testing.AllocsPerRun(10, func() { DecodeUsualRequest(data) }); n > 2 {
			t.Errorf("%v took %v allocations", DecodeUsualRequest(data), n)
		}
	}
}

func FuzzUsualRequestsAgreeWithTheGeneratedCode(f *testing.F) {
	for _, usual := range usualRequests(f) {
		addNear(f, usual)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame := slices.Clone(data)
		got, want := DecodeUsualRequest(frame), new(Request)
		if clear(frame); got == nil {
			return
		}
		if err := decodeInPlace(want, data); err != nil || !proto.Equal(got, want) {
			t.Errorf("got %v, and not %v with the error %v", got, want, err)
		}
	})
}

// addNear seeds a fuzz test with an encoding doubled, cut at each byte, and changed at each.
func addNear(f *testing.F, usual []byte) {
	f.Add(slices.Concat(usual, usual))
	for i := range usual {
		f.Add(usual[:i+1])
		for _, flip := range []byte{1, 8, 0x80} {
			changed := slices.Clone(usual)
			changed[i] ^= flip
			f.Add(changed)
		}
	}
}
