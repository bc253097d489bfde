package etcd_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the differential test")
	seeds     = flag.Uint64("seeds", 3, "how many seeds it runs")
)

const steps = 1000

// startEtcd starts a real etcd, in which the revision tooOld has been compacted.
func startEtcd(t *testing.T) *grpc.ClientConn {
	config, local := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.UnsafeNoFsync, config.ZapLoggerBuilder = t.TempDir(), true, embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls = local, local, local, local
	config.InitialCluster, config.EnableGRPCGateway = config.InitialClusterFromName(config.Name), false
	server := must(embed.StartEtcd(config))
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	conn := dial(t, server.Clients[0].Addr().String())
	kv := etcd.NewKVClient(conn)
	put := must(kv.Put(t.Context(), &etcd.PutRequest{Key: []byte("a")}))
	must(kv.Compact(t.Context(), &etcd.CompactionRequest{Revision: put.Header.Revision}))
	return conn
}

// system is one side of the comparison.
type system struct {
	generator
	conn *grpc.ClientConn
	// The latest call.
	req, resp proto.Message
	err       error
}

// newSystem leaves the store with one key, so that a seed does not depend on those before it.
func newSystem(ctx context.Context, conn *grpc.ClientConn, seed uint64) *system {
	kv := etcd.NewKVClient(conn)
	must(kv.DeleteRange(ctx, &etcd.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
	first := must(kv.Put(ctx, &etcd.PutRequest{Key: []byte("a")})).Header.Revision
	return &system{conn: conn, generator: generator{rand.New(rand.NewPCG(seed, 0)), []int64{first}, []int64{first}}}
}

func (s *system) step(ctx context.Context) {
	var method string
	method, s.req, s.resp = s.next()
	if s.err = s.conn.Invoke(ctx, method, s.req, s.resp); s.err == nil {
		s.headers = append(s.headers, s.resp.(interface{ GetHeader() *etcd.ResponseHeader }).GetHeader().GetRevision())
	}
}

func last(revisions []int64) int64 { return revisions[len(revisions)-1] }

// walk calls f for a message and every message within it.
func walk(m proto.Message, f func(proto.Message)) {
	_ = protorange.Range(m.ProtoReflect(), func(path protopath.Values) error {
		if inner, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			f(inner.Interface())
		}
		return nil
	})
}

// normalize removes the documented differences from the latest answer. A revision becomes the number
// of commits up to it, and a mod_revision must be a commit's exactly.
func (s *system) normalize() {
	walk(s.resp, func(m proto.Message) {
		switch m := m.(type) {
		case *etcd.ResponseHeader:
			before, _ := slices.BinarySearch(s.commits, m.Revision+1)
			m.ClusterId, m.MemberId, m.RaftTerm, m.Revision = 0, 0, 0, int64(before)
		case *mvccpb.KeyValue:
			m.CreateRevision, m.Version, m.ModRevision = 0, 0, int64(slices.Index(s.commits, m.ModRevision)+1)
		}
	})
}

// differ returns the first difference between the systems, and counts etcd's outcomes.
func differ(ctx context.Context, etcdConn, ebbConn *grpc.ClientConn, seed uint64, outcomes map[string]int) error {
	want, got := newSystem(ctx, etcdConn, seed), newSystem(ctx, ebbConn, seed)
	for step := range steps {
		want.step(ctx)
		got.step(ctx)
		if want.err == nil && got.err == nil && last(want.headers) > last(want.commits) {
			want.commits, got.commits = append(want.commits, last(want.headers)), append(got.commits, last(got.headers))
		}
		want.normalize()
		got.normalize()
		if fmt.Sprint(want.err) != fmt.Sprint(got.err) || !proto.Equal(want.resp, got.resp) {
			return fmt.Errorf("seed %d, step %d: %T %v\netcd: %v %v\nEbb:  %v %v", seed, step, got.req, got.req, want.resp, status.Convert(want.err), got.resp, status.Convert(got.err))
		}
		outcome := status.Convert(want.err).Message()
		if txn, ok := want.resp.(*etcd.TxnResponse); ok && want.err == nil {
			outcome = fmt.Sprint("succeeded=", txn.Succeeded)
		}
		outcomes[outcome]++
	}
	return nil
}

// faults each change what Ebb is asked, as a bug in it would.
var faults = map[string]func(proto.Message){
	"order is ignored":    fault(func(r *etcd.RangeRequest) { r.SortOrder &^= etcd.RangeRequest_DESCEND }),
	"limit is off by one": fault(func(r *etcd.RangeRequest) { r.Limit += min(1, max(0, r.Limit)) }),
	"the past is read a microsecond early": fault(func(r *etcd.RangeRequest) {
		if r.Revision > tooOld {
			r.Revision--
		}
	}),
	"previous values are left out": fault(func(r *etcd.DeleteRangeRequest) { r.PrevKv = false }),
	"a compare is skipped":         fault(func(r *etcd.TxnRequest) { r.Compare = r.Compare[:min(1, len(r.Compare))] }),
	"one value is stored wrongly":  fault(func(r *etcd.PutRequest) { r.Value = slices.DeleteFunc(r.Value, func(b byte) bool { return b == 0 }) }),
}

func fault[M proto.Message](change func(M)) func(proto.Message) {
	return func(m proto.Message) {
		if m, ok := m.(M); ok {
			change(m)
		}
	}
}

func TestSameAnswersAsEtcd(t *testing.T) {
	reference, nodes := startEtcd(t), start(t).Endpoints()
	outcomes := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		// One node for each seed, since only that orders the revisions of writes to different ranges.
		check(t, differ(patient(t), reference, dial(t, nodes[seed%3]), seed, outcomes))
	}
	t.Log(outcomes)
	// Plain success, both branches, and seven errors.
	if *seeds >= 3 && len(outcomes) < 10 {
		t.Errorf("the requests reached only these outcomes: %v", outcomes)
	}

	for name, change := range faults {
		t.Run("notices that "+name, func(t *testing.T) {
			faulty := dial(t, nodes[0], grpc.WithUnaryInterceptor(
				func(ctx context.Context, method string, req, resp any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
					walk(req.(proto.Message), change)
					return invoke(ctx, method, req, resp, conn, options...)
				}))
			if differ(patient(t), reference, faulty, 1, map[string]int{}) == nil {
				t.Error("no difference was found")
			}
		})
	}
}
