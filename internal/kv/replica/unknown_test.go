package replica

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// stoppingHost keeps the error that would stop the node.
type stoppingHost struct {
	Host
	err error
}

func (h *stoppingHost) Fatal(err error) { h.err = err }

func TestUnknownEntryStopsTheNodeUnapplied(t *testing.T) {
	unknownCommand := &pb.Command{}
	unknownCommand.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil))
	for name, c := range map[string]*pb.Command{
		"command":       unknownCommand,
		"kind of write": {Writes: []*pb.Write{{Kind: 77, Key: []byte("k")}}},
	} {
		h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
		r, host := h.replicas[0], &stoppingHost{Host: h}
		h.env.Host, c.Stamp = host, h.env.Clock.Stamp()
		before := r.Index()
		owner{r}.Apply(before+1, r.applied.Term+1, encode(&pb.Commands{Commands: []*pb.Command{c}}))
		if !errors.Is(host.err, pb.ErrUnknown) || !r.Stopped() || r.Index() != before || r.applied.LastWrite != 0 {
			t.Errorf("an unknown %s gave %v, and left %v", name, host.err, r.applied)
		}
	}
}

func TestUnknownRecordIsRefused(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	records, err := h.engine.Records()
	h.Fatal(err)
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil)
	for _, kind := range []string{"?", appliedKey, rangeKey, decisionKey, freezeKey, lockKey, markerKey, stagedKey} {
		if _, err := Load(h.env, append(records[2], mvcc.Record{Key: kind, Value: unknownField})); !errors.Is(err, pb.ErrUnknown) {
			t.Errorf("a record of kind %q got %v", kind, err)
		}
	}
}

func TestRefusedChangeOfMembersIsNoticed(t *testing.T) {
	r := newTestHost(t, &pb.Member{Node: 1, Since: 1}).replicas[0]
	defer func() {
		if recover() == nil {
			t.Error("the leader passed over the empty entry that Raft logs in place of a change that it refuses")
		}
	}()
	owner{r}.Apply(r.Index()+1, r.lead.term, nil)
}
