//go:build integration

package limits

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/transport"
)

// oddity makes requests that no client library would: each field is plausible, or else at an extreme, whatever the others are.
type oddity struct {
	*rand.Rand
	// times are those of real writes and rewinds, in order.
	times []int64
}

func oneOf[T any](o oddity, values ...T) T { return values[o.IntN(len(values))] }

func (o oddity) key() []byte { return []byte{'a' + byte(o.IntN(8))} }

func (o oddity) value(field protoreflect.FieldDescriptor) any {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return o.IntN(2) == 0
	case protoreflect.EnumKind:
		return protoreflect.EnumNumber(o.IntN(field.Enum().Values().Len()))
	case protoreflect.StringKind:
		return oneOf(o, "bad", "bad", "good", "b", "rewind:1", "rewind:")
	case protoreflect.BytesKind:
		return oneOf(o, o.key(), o.key(), o.key(), []byte("7"), []byte("eleven bytes"))
	case protoreflect.Uint32Kind:
		return oneOf[uint32](o, 1, 2, math.MaxUint32)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return oneOf(o, 1, 2, o.Uint64N(20), math.MaxInt64, math.MaxUint64)
	}
	if o.IntN(6) > 0 {
		return oneOf(o, o.times...) - o.Int64N(2)
	}
	return oneOf[int64](o, 1, -1, 1000, math.MaxInt64, math.MaxInt64-1, math.MinInt64)
}

func (o oddity) fill(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for _, i := range o.Perm(fields.Len()) {
		field := fields.Get(i)
		likely := map[protoreflect.Name]bool{"spans": true, "to": true, "from": true, "at": true, "rule": true, "name": true, "key": true}[field.Name()]
		switch {
		case o.IntN(10) < 6 && !likely || o.IntN(10) == 0:
		case field.IsList() && field.Message() != nil && field.Message().Name() == "Span":
			for _, span := range keys.Normalize([]*pb.Span{oneOf(o, keys.All(), keys.Point(o.key())), {Start: o.key(), End: o.key()}}) {
				m.Mutable(field).List().Append(protoreflect.ValueOfMessage(span.ProtoReflect()))
			}
		case field.IsList() && field.Message() != nil:
			o.fill(m.Mutable(field).List().AppendMutable().Message())
		case field.IsList():
			m.Mutable(field).List().Append(protoreflect.ValueOf(o.value(field)))
		case field.Message() != nil:
			o.fill(m.Mutable(field).Message())
		default:
			m.Set(field, protoreflect.ValueOf(o.value(field)))
		}
	}
}

// request returns one that kinds.Check lets through, since the others get no further.
func (o oddity) request(op protoreflect.Name) *pb.Request {
	for {
		req := &pb.Request{TimeoutMs: 20_000, Pinned: o.IntN(2) == 0}
		m := req.ProtoReflect()
		if o.fill(m.Mutable(m.Descriptor().Fields().ByName(op)).Message()); kinds.Check(req) == nil {
			return req
		}
	}
}

// Any user can send these, and a node that panics or takes one for a fault of its disk fails the test.
func TestOddRequestsStopNoNode(t *testing.T) {
	r, ctx, pool := newRig(t, devcluster.Options{Nodes: 1, SplitKeys: [][]byte{[]byte("d")}}), t.Context(), transport.NewPool(transport.Config{})
	defer pool.Close()
	o := oddity{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range 120 {
		write := oneOf(o, client.Add(o.key(), 3), client.Add(o.key(), -5), client.Put(o.key(), []byte("9")), client.DeleteSpan(client.Prefix(o.key())))
		result, err := r.WithTag([]string{"bad", "good"}[i%2]).Txn(ctx, client.Txn{Then: []client.Write{write, client.Add([]byte("z"), 1)}})
		r.must(err)
		if o.times = append(o.times, int64(result.At)); i%20 == 19 {
			plan := client.RewindPlan{Spans: []client.Span{client.All()}, To: client.Timestamp(o.times[len(o.times)-15]), OnlyTag: oneOf[any](o, nil, "bad", "good")}
			plan.NotCounters = plan.Spans
			job, err := r.Rewind(ctx, plan)
			r.must(err)
			o.times = append(o.times, int64(job.At), int64(job.At), int64(job.At))
		}
	}
	clock := o.times[len(o.times)-1]
	for _, kind := range []struct {
		op    protoreflect.Name
		count int
	}{{"page", 5000}, {"preview_rewind", 1000}, {"txn", 300}, {"start_rewind", 100}, {"add_freeze", 300}} {
		served, ticket := 0, uint64(0)
		for range kind.count {
			req, answer := o.request(kind.op), make(chan *pb.Response, 1)
			if start := req.GetStartRewind(); start != nil {
				start.Ticket = ticket
			} else if txn := req.GetTxn(); txn != nil {
				txn.Sent = clock
			}
			pool.Send(r.Endpoints()[0], req, func(resp *pb.Response) { answer <- resp })
			resp := <-answer
			if ticket, clock = resp.GetTicket(), max(clock, resp.Clock); resp.Error != nil && resp.Error.Code == pb.Code_INTERNAL {
				t.Fatalf("%v got %v", req, resp.Error)
			} else if resp.Error == nil && ticket == 0 {
				served++
			}
		}
		if t.Logf("%d of %d were served: %s", served, kind.count, kind.op); served == 0 {
			t.Fail()
		}
	}
	_, err := r.Now(ctx)
	r.must(err)
}
