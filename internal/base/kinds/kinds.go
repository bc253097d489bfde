// Package kinds is the table of request kinds. It says of each operation in pb.Request who may send it, what serves it,
// what makes it well formed, what it changes and which keys it touches. The router, the node, the store and the
// replica all look here, so that none needs its own list of operations.
//
// To add a kind:
//
//  1. Add it to Request.op in api/service.proto.
//  2. Call define in the feature's file in this package.
//  3. If users may send it, call allow in serve/auth with the rights that it needs.
//  4. Unless a range serves it, call serveInline or serveInTask in cluster/node. If one does, call onChange in kv/replica.
//  5. If users may send it, say in cluster/audit what it leaves in the audit log.
//
// Each of those packages has a test that fails if its step is left out.
package kinds

import (
	"cmp"
	"reflect"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Kind describes one operation. The first four fields are required.
type Kind struct {
	Sender  Sender
	Service Service
	// Effect says what the sender must assume of a try that went unanswered.
	Effect func(*pb.Request) Effect
	// Check refuses a malformed request, or one past a limit, with INVALID or LIMIT. It must accept a nil operation
	// message without panicking. Even a kind that only nodes send needs it, since anyone can use a port without certificates.
	Check func(*pb.Request) error

	// A kind that a range serves needs Key or Spans. See the functions FirstKey, Spans and ExtentOf for the defaults.
	Key    func(*pb.Request) []byte
	Spans  func(*pb.Request) []*pb.Span
	Extent func(*pb.Request) (Extent, error)
	// Narrow, if set, lets one request cover many ranges. It sets part.Op to the operation on some of its spans,
	// or leaves it nil if this request cannot be divided.
	Narrow func(req, part *pb.Request, spans []*pb.Span)

	// CommittedAt, if set, returns the timestamp of the commit that an answer tells a user of, or 0.
	// The node holds such an answer back until every later write is sure to be stamped above it.
	CommittedAt func(*pb.Response) int64
	// Duration, if set, says how long a try may honestly take.
	Duration func(*pb.Request) Duration
}

// Sender says who may send a kind.
type Sender int

const (
	// NodesOnly is refused on any connection that was not opened as a node's, with or without logins.
	NodesOnly Sender = iota + 1
	// Users may send the kind if they have the rights that serve/auth asks for.
	Users
	// Operators are users with the ADMIN right.
	Operators
)

// Service says what serves a kind.
type Service int

const (
	// Range is the replica that holds the request's keys.
	Range Service = iota + 1
	// Member is any node of the cluster. With Request.Meta, it is the leader of the meta range.
	Member
	// AnyNode is a node whether or not it belongs to a cluster yet.
	AnyNode
)

// Effect says what a try may have done.
type Effect int

const (
	// NoEffect is for reads, and for steps of a protocol that its sender repeats or resolves by itself.
	NoEffect Effect = iota
	// Change means that a user whose try went unanswered must be told that the outcome is unknown.
	Change
	// RecordChange is a Change to the cluster's records. A late try could undo a later call, so it is stored with a receipt.
	RecordChange
	// UndatedChange is sent like a read, so that a node that does not know the time can serve it. Only its outcome is judged like a Change's.
	UndatedChange
)

// Duration is a class of time limit for one try.
type Duration int

const (
	// Brief is the default.
	Brief Duration = iota
	// AsksEveryNode grows with the cluster, since the node may have to connect to every other.
	AsksEveryNode
	// Long is for an operation that is meant to take minutes.
	Long
)

// always returns a property that is the same for every request of a kind.
func always[T any](value T) func(*pb.Request) T { return func(*pb.Request) T { return value } }

var (
	noEffect     = always(NoEffect)
	change       = always(Change)
	recordChange = always(RecordChange)
	// checkedWhenServed is the Check of a kind whose handler can take any message.
	checkedWhenServed = always[error](nil)
)

// require is the verdict of a Check on whether a request has all its parts.
func require(req *pb.Request, complete bool) error {
	if !complete {
		return pb.Errorf(pb.Code_INVALID, "the request %T lacks a part that it needs", req.Op)
	}
	return nil
}

// Table holds a value for some kinds. Layers that this package cannot import keep their part of a kind in one.
// It is filled while the program starts, and only read afterwards.
type Table[V any] struct {
	byType map[reflect.Type]V
	// Nearly all requests are of these two kinds, so they skip the map.
	get, txn V
}

// Set gives the kind Op, such as pb.Request_Get, its value. It panics if two features claim one kind.
func Set[Op, V any](t *Table[V], value V) {
	op := reflect.TypeFor[*Op]()
	if _, taken := t.byType[op]; taken {
		panic("kinds: " + op.String() + " is registered twice")
	}
	if t.byType == nil {
		t.byType = map[reflect.Type]V{}
	}
	t.byType[op] = value
	t.get, t.txn = t.byType[reflect.TypeFor[*pb.Request_Get]()], t.byType[reflect.TypeFor[*pb.Request_Txn]()]
}

// For returns the value of a request's kind, or the zero value.
func (t *Table[V]) For(req *pb.Request) V {
	switch req.GetOp().(type) {
	case *pb.Request_Get:
		return t.get
	case *pb.Request_Txn:
		return t.txn
	}
	return t.byType[reflect.TypeOf(req.GetOp())]
}

var table Table[*Kind]

func define[Op any](k Kind) { Set[Op](&table, &k) }

// undefined stands for a request with no operation, or with one that this build does not know.
var undefined = &Kind{
	Sender: NodesOnly, Service: Member, Effect: noEffect,
	Check: func(*pb.Request) error { return pb.Errorf(pb.Code_INVALID, "the request has no operation") },
}

// Of returns a request's kind, which is never nil.
func Of(req *pb.Request) *Kind { return cmp.Or(table.For(req), undefined) }

// Check is the one validation of a request, for its sender and its receiver. Its error is INVALID or LIMIT,
// and names the rule that was broken.
func Check(req *pb.Request) error {
	if err := Of(req).Check(req); err != nil {
		return err
	}
	if req.Reason != "" {
		if err := keys.CheckReason(req.Reason); err != nil {
			return err
		}
	}
	if req.Wide && (req.Meta || Narrowed(req, nil) == nil) {
		return pb.Errorf(pb.Code_INVALID, "the request %T cannot be wide", req.Op)
	}
	return nil
}

// EffectOf returns what a try of a request may have done.
func EffectOf(req *pb.Request) Effect { return Of(req).Effect(req) }

// DurationOf returns how long a try of a request may take.
func DurationOf(req *pb.Request) Duration {
	if k := Of(req); k.Duration != nil {
		return k.Duration(req)
	}
	return Brief
}
