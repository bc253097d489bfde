package route

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestWritesApplyOnceUnderChurn(t *testing.T) {
	story := func(f *fake) {
		f.churn(200)
		sched.Parallel(f.rt, 200, 10, func(i int) { f.succeeds(f.put(f.ctx, key(i))) })
		for i := range 200 {
			f.require(len(f.versions[string(key(i))]) == 1, "%s has %d versions", key(i), len(f.versions[string(key(i))]))
		}
		f.require(count(f, func(r *pb.Request) bool { return r.GetTxn().GetAttempt() > 0 }) > 0, "no write was retried")
	}
	for seed := range seeds(30) {
		if first, second := run(t, seed, 3, story), run(t, seed, 3, story); first != second {
			t.Fatalf("seed %d ran two ways", seed)
		}
	}
}

func TestOutcomeOfAFailedWrite(t *testing.T) {
	for name, c := range map[string]struct {
		// The first try's answer is lost or not, and all others get this one.
		lost       bool
		then, want pb.Code
	}{
		"no leader":                   {false, pb.Code_NOT_LEADER, pb.Code_UNAVAILABLE},
		"waited in vain":              {false, pb.Code_UNAVAILABLE, pb.Code_UNAVAILABLE},
		"overloaded":                  {false, pb.Code_OVERLOADED, pb.Code_OVERLOADED},
		"always stale":                {false, pb.Code_STALE, pb.Code_UNAVAILABLE},
		"refused":                     {false, pb.Code_DISK_FULL, pb.Code_DISK_FULL},
		"no leader after a lost one":  {true, pb.Code_NOT_LEADER, pb.Code_UNKNOWN_OUTCOME},
		"refused after a lost answer": {true, pb.Code_DISK_FULL, pb.Code_UNKNOWN_OUTCOME},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(f *fake) {
				f.succeeds(f.get(f.ctx, key(0)))
				f.lose = func(_ *pb.Request, resp *pb.Response) bool { return resp.GetTxn() != nil }
				f.before = func(_ uint32, req *pb.Request) *pb.Response {
					if req.GetTxn() == nil || c.lost && len(f.applied) == 0 {
						return nil
					}
					return refuse(c.then)
				}
				began := f.w.Now()
				f.fails(f.put(f.ctx, key(0)), c.want)
				f.require(f.w.Now()-began < 10100*time.Millisecond, "took %v", f.w.Now()-began)
				f.require(len(f.delivered) < 1500, "%d requests in 10 s is spinning", len(f.delivered))
			})
		})
	}
}

// However slowly the replicas refuse it, time must not run out on the write itself.
func TestAWriteWithoutALeaderSurelyFails(t *testing.T) {
	for seed := range seeds(50) {
		run(t, seed, 1, func(f *fake) {
			f.succeeds(f.get(f.ctx, key(0)))
			f.down[1], f.latency = true, 50*time.Millisecond
			f.fails(f.put(f.within(1500*time.Millisecond), key(0)), pb.Code_UNAVAILABLE)
		})
	}
}

func TestWriteInFlightWhenTheCallerLeaves(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		ctx, cancel := f.rt.WithCancel(f.ctx)
		f.before = func(uint32, *pb.Request) *pb.Response { cancel(); return nil }
		f.fails(f.put(ctx, key(0)), pb.Code_UNKNOWN_OUTCOME)
		f.fails(f.put(ctx, key(1)), pb.Code_UNAVAILABLE)
		// The abandoned answer must not be taken for the next request's.
		f.succeeds(f.get(f.ctx, key(1)))
		f.require(len(f.versions) == 1, "%d keys were written", len(f.versions))
	})
}

func TestIdleClientResendsAStaleWrite(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.rt.Sleep(time.Hour)
		f.succeeds(f.put(f.within(5*time.Millisecond), key(0)))
		last := f.delivered[len(f.delivered)-1].GetTxn()
		f.require(last.Attempt == 0 && last.Start == last.Sent, "resent as %v", last)
	})
}

func TestCommitIsNotResent(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.elect(key(0), 2)
		f.lose = func(_ *pb.Request, resp *pb.Response) bool { return resp.Error == nil }
		_, err := f.r.Do(f.ctx, &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{Id: &pb.LockID{}, Txn: &pb.Txn{}, Anchor: key(0)}}})
		f.fails(err, pb.Code_UNKNOWN_OUTCOME)
		f.require(count(f, (*pb.Request).GetCommit) == 2, "want one redirect and one commit")
	})
}

// The survivors of a dead leader must see a trickle of polls, not one for every waiting caller.
func TestFailoverIsPromptAndQuiet(t *testing.T) {
	const callers, outage = 2000, time.Second
	for seed := range seeds(5) {
		run(t, seed, 1, func(f *fake) {
			f.succeeds(f.get(f.ctx, key(0)))
			f.down[1] = true
			var elected time.Duration
			f.rt.After(outage, func() { f.elect(key(0), 3); elected = f.w.Now() })
			sched.Parallel(f.rt, callers, callers, func(i int) { f.succeeds(f.put(f.ctx, key(i))) })
			late, sent := f.w.Now()-elected, count(f, (*pb.Request).GetTxn)+count(f, (*pb.Request).GetFindLeader)
			f.Logf("all writes done %v after the election, with %d requests", late, sent)
			f.require(late < 50*time.Millisecond, "writes resumed %v after the election", late)
			f.require(sent < callers+callers/4, "%d requests", sent)
		})
	}
}

// Calls that begin during the outage have no need to find out about it for themselves.
func TestLateCallersFollowTheProbe(t *testing.T) {
	const callers, outage = 2000, time.Second
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.down[1] = true
		began := f.w.Now()
		f.rt.After(outage, func() { f.elect(key(0), 3) })
		sched.Parallel(f.rt, callers, callers, func(i int) {
			f.rt.Sleep(outage * time.Duration(i) / callers)
			f.succeeds(f.put(f.ctx, key(i)))
		})
		late, sent := f.w.Now()-began-outage, count(f, (*pb.Request).GetTxn)+count(f, (*pb.Request).GetFindLeader)
		f.require(late < 50*time.Millisecond && sent < callers+callers/4, "%d requests, done %v after the election", sent, late)
	})
}

func TestALoneWriteResumesPromptly(t *testing.T) {
	for seed := range seeds(50) {
		run(t, seed, 1, func(f *fake) {
			f.succeeds(f.get(f.ctx, key(0)))
			f.down[1] = true
			f.rt.After(time.Second, func() { f.elect(key(0), 3) })
			f.succeeds(f.put(f.within(1050*time.Millisecond), key(0)))
		})
	}
}

func TestAProbeOutlivesTheCallThatBeganIt(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.down[1] = true
		f.rt.Go(func() { f.fails(f.get(f.within(50*time.Millisecond), key(0)), pb.Code_UNAVAILABLE) })
		f.rt.Sleep(20 * time.Millisecond)
		f.rt.After(100*time.Millisecond, func() { f.elect(key(0), 2) })
		f.succeeds(f.get(f.within(150*time.Millisecond), key(0)))
		f.require(f.r.probes.Load() == 0, "%d probes are left", f.r.probes.Load())
	})
}

func TestAFirstCallThatWaitsForALockHoldsUpNobody(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		r := (&slowNode{fake: f}).newRouter()
		_, err := r.Get(f.ctx, [][]byte{key(0)}, 0)
		f.succeeds(err)
		f.down[1] = true
		f.elect(key(0), 2)
		f.rt.Go(func() { _, _ = r.Get(f.ctx, [][]byte{stuckKey}, 0) })
		f.rt.Sleep(5 * time.Millisecond)
		began := f.w.Now()
		sched.Parallel(f.rt, 10, 10, func(int) {
			_, err := r.Get(f.ctx, [][]byte{key(0)}, 0)
			f.succeeds(err)
		})
		f.require(f.w.Now()-began < probePause, "the others took %v", f.w.Now()-began)
	})
}

func TestReplicasThatPointAtEachOther(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.before = func(node uint32, req *pb.Request) *pb.Response {
			if req.GetGet() == nil && req.GetFindLeader() == nil {
				return nil
			}
			return refuse(pb.Code_NOT_LEADER, &pb.Route{Range: f.routes[0].Range, Leader: node%3 + 1, Term: uint64(node)})
		}
		err := f.get(f.within(time.Second), key(0))
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(strings.Contains(err.Error(), "range 2") && strings.Contains(err.Error(), "node 3: NOT_LEADER"), "unhelpful: %v", err)
		f.require(len(f.delivered) < 200, "%d requests in a second", len(f.delivered))
	})
}

func TestReplicasThatHaveAllMoved(t *testing.T) {
	run(t, 1, 2, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.move(key(0), 4, 5, 6)
		f.succeeds(f.get(f.within(30*time.Millisecond), key(0)))

		// A removed replica that never heard of it goes on saying that it is not the leader.
		stale := f.routes[0]
		f.move(key(0), 1, 2, 3)
		f.before = func(node uint32, req *pb.Request) *pb.Response {
			if node == 5 && (req.GetGet() != nil || req.GetFindLeader() != nil) {
				return refuse(pb.Code_NOT_LEADER, stale)
			}
			return nil
		}
		f.succeeds(f.get(f.within(3*time.Second), key(0)))
	})
}

func TestNodesThatChangeAddress(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.nodes[0] = &pb.Node{Id: 1, Address: "n6", Revision: 1}
		f.nodes[5] = &pb.Node{Id: 6, Address: "n1", Revision: 1}
		f.succeeds(f.get(f.within(500*time.Millisecond), key(0)))

		f.r.dir.mergeNodes([]*pb.Node{{Id: 1, Address: "n1"}}, false)
		f.require(f.r.dir.Address(1) == "n6", "an old registry replaced a new address")
	})
}

func TestMetaFollowsItsLeaderAndItsReplicas(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		req := &pb.Request{Op: &pb.Request_Report{Report: &pb.Report{}}}
		for i, nodes := range [][]uint32{{2, 1, 3}, {6, 5, 4}, {1, 2, 3}} {
			f.meta = &pb.Route{Range: &pb.Range{Id: pb.MetaRange, Generation: uint64(i + 1), Members: members(nodes...)}, Leader: nodes[0], Term: uint64(i + 2)}
			_, err := f.r.Meta(f.within(time.Second), req)
			f.succeeds(err)
		}
		f.require(!req.Meta && req.TimeoutMs == 0, "the caller's request was changed")
	})
}

func TestServesWhileMetaIsDown(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.fill(10)
		f.succeeds(f.get(f.ctx, key(0)))
		f.metaDown = true
		f.split(key(3))
		f.split(key(6))
		f.elect(key(7), 2)
		f.checkScan(&pb.Page{Spans: span(0, 10), Query: rowsQuery(false)}, ReadOptions{})
		f.succeeds(f.put(f.within(20*time.Millisecond), key(7)))
	})
}

func TestAHoleInTheDirectoryIsWaitedOut(t *testing.T) {
	run(t, 1, 2, func(f *fake) {
		f.metaDown = true
		err := f.get(f.within(time.Second), key(0))
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(strings.Contains(err.Error(), "no route is known"), "unhelpful: %v", err)
		f.require(len(f.delivered) < 30, "%d lookups in a second", len(f.delivered))
		f.rt.After(time.Second, func() { f.metaDown = false })
		f.succeeds(f.get(f.ctx, key(0)))
	})
}

func TestARefusedLookupIsNotRetried(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.before = func(uint32, *pb.Request) *pb.Response { return refuse(pb.Code_UNAUTHENTICATED) }
		f.fails(f.put(f.ctx, key(0)), pb.Code_UNAUTHENTICATED)
		f.require(len(f.delivered) == 2, "%d requests to two endpoints", len(f.delivered))
	})
}

func TestColdCallersShareLookups(t *testing.T) {
	const ranges = 80_000
	run(t, 1, ranges, func(f *fake) {
		sched.Parallel(f.rt, 10_000, 10_000, func(int) { f.succeeds(f.get(f.ctx, key(f.w.Rand.IntN(10*ranges)))) })
		lookups := count(f, (*pb.Request).GetLookup)
		f.Logf("%d lookups", lookups)
		f.require(lookups < 40, "%d lookups", lookups)
	})
}

func TestAnyTriesOtherNodes(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		_, _, err := f.r.Survey(f.ctx)
		f.succeeds(err)
		f.down = map[uint32]bool{1: true, 2: true, 3: true, 4: true, 5: true}
		_, err = f.r.Instant(f.within(5*time.Millisecond), span(0, 1), false)
		f.succeeds(err)

		f.lose = func(*pb.Request, *pb.Response) bool { return true }
		_, err = f.r.Instant(f.ctx, span(0, 1), false)
		f.fails(err, pb.Code_UNAVAILABLE)

		// A change is sent only once some node has told the time.
		release := &pb.Request{Op: &pb.Request_DropPin{DropPin: &pb.DropPin{Name: "p"}}}
		f.lose = func(req *pb.Request, _ *pb.Response) bool {
			f.require(req.GetDropPin() == nil, "the change was sent")
			return true
		}
		_, err = f.r.Any(f.ctx, release)
		f.fails(err, pb.Code_UNAVAILABLE)
		f.lose = func(req *pb.Request, _ *pb.Response) bool { return req.GetDropPin() != nil }
		_, err = f.r.Any(f.ctx, release)
		f.fails(err, pb.Code_UNKNOWN_OUTCOME)
	})
}

func TestAnyLeavesAFavouriteThatUsesUpItsTime(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		_, _, err := f.r.Survey(f.ctx)
		f.succeeds(err)
		stuck := target{node: 4}
		f.r.favourite.Store(&stuck)
		f.lose = func(req *pb.Request, _ *pb.Response) bool { return req.Node == stuck.node }
		for tries := 0; ; tries++ {
			if _, err = f.r.Instant(f.within(300*time.Millisecond), span(0, 1), false); err == nil {
				break
			}
			f.require(tries < 10, "every call goes to %v", stuck)
		}
	})
}

func TestAClientOutlivesTheNodesThatItKnew(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		_, _, err := f.r.Survey(f.ctx)
		f.succeeds(err)
		f.nodes = append(f.nodes, &pb.Node{Id: 7, Address: "n7"})
		f.before = func(node uint32, req *pb.Request) *pb.Response {
			if node != 7 && req.GetLookup() == nil {
				return refuse(pb.Code_WRONG_NODE)
			}
			return nil
		}
		_, err = f.r.Instant(f.within(time.Second), span(0, 1), false)
		f.succeeds(err)
	})
}

func TestANodeServesItselfWithoutTheNetwork(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.r = New(Config{Runtime: f.rt, Network: f, Self: 1, Local: func(req *pb.Request, done func(*pb.Response)) { done(f.serve(1, req)) }})
		f.r.Directory().SetCluster(clusterID)
		f.succeeds(f.get(f.ctx, key(0)))
		f.require(len(f.delivered) == 0, "%d requests went over the network", len(f.delivered))
	})
}

// Each try copies the transaction field by field, so a new field is easily left behind.
func TestATryCarriesEveryFieldOfATransaction(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		writes := []*pb.Write{{Key: key(0)}}
		f.lose = func(req *pb.Request, _ *pb.Response) bool { return req.GetTxn() != nil && req.GetTxn().Attempt == 0 }
		_, err := f.r.Txn(f.ctx, &pb.Txn{
			Conditions: []*pb.Condition{{Key: key(0)}}, Then: writes, Otherwise: writes, Reads: span(0, 1), Tag: "t", Claim: 1, Yields: true,
			User: "u", Anchor: key(0), Idempotency: &pb.Idempotency{Key: []byte("k"), Digest: make([]byte, 16)},
		})
		f.succeeds(err)
		last := slices.IndexFunc(f.delivered, func(req *pb.Request) bool { return req.GetTxn().GetAttempt() > 0 })
		retry := f.delivered[last].GetTxn().CloneVT()
		// A batch cannot have the other fields.
		_, err = f.r.Txn(f.ctx, &pb.Txn{Then: writes, Alone: true, Force: true})
		f.succeeds(err)
		batch := f.delivered[len(f.delivered)-1].GetTxn()
		retry.Alone, retry.Force = batch.Alone, batch.Force
		// A forwarded try goes as it is, with its sender's number and dates.
		forwarded := retry.CloneVT()
		forwarded.Client, forwarded.Alone, forwarded.AtReceiptKey = retry.Client+1, false, true
		forwarded.Anchor = keys.ReceiptKey(retry.Idempotency.Key)
		_, err = f.r.Do(f.ctx, &pb.Request{Op: &pb.Request_Txn{Txn: forwarded}})
		f.succeeds(err)
		arrived := f.delivered[len(f.delivered)-1].GetTxn()
		f.require(proto.Equal(arrived, forwarded), "%v was forwarded as %v", forwarded, arrived)
		retry.AtReceiptKey = arrived.AtReceiptKey
		sent := retry.ProtoReflect()
		for fields, i := sent.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			f.require(sent.Has(fields.Get(i)), "%s was not sent", fields.Get(i).Name())
		}
	})
}

// A reader must learn that its time is too old, or it would go on without a pin.
func TestPinIsRefusedPlainlyAfterALostTry(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		lost := 0
		f.lose = func(req *pb.Request, _ *pb.Response) bool {
			if req.GetPutPin() != nil {
				lost++
			}
			return req.GetPutPin() != nil && lost == 1
		}
		pin, err := f.r.HoldPatiently(f.within(time.Minute), "preview", span(0, 1), f.earliest()-1)
		defer pin.Release()
		f.fails(err, pb.Code_TOO_OLD)
		f.require(lost > 1, "no try was lost")
	})
}
