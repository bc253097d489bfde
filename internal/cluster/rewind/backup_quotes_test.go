package rewind

import (
	"bytes"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestRestoredRewindQuotesNoErasedValue(t *testing.T) {
	for _, c := range []struct {
		erased   string
		hiddenAt int64
		quotes   bool
	}{{"customer/7", 30, false}, {"customer/7", 0, false}, {"customer/7", 5, true}, {"order/", 30, true}} {
		r := &pb.MetaRecord{Key: []byte(jobPrefix + "1"), Value: encode(&pb.Job{
			At: 20, Spans: []*pb.Span{keys.Prefix([]byte("customer/"))}, Narrowing: &pb.Narrowing{At: 10, Where: `after == "secret"`},
		})}
		err := RestoreRecord(r, 25, []*pb.Erasure{{Spans: []*pb.Span{keys.Prefix([]byte(c.erased))}, HiddenAt: c.hiddenAt}})
		if err != nil || bytes.Contains(r.Value, []byte("secret")) != c.quotes {
			t.Errorf("%+v: the record is %q, %v", c, r.Value, err)
		}
	}
}

// Below cluster version 5 such a narrowing is stored, and a node of that version cannot read WhereAmongNamed.
func TestErasureGivesNoExpressionToARewindThatKeptNone(t *testing.T) {
	job := &pb.Job{Spans: []*pb.Span{keys.All()}, Narrowing: &pb.Narrowing{At: 10}}
	if unquoteJob(job, []*pb.ErasedKeys_Entry{{Spans: job.Spans, HiddenAt: 30}}) {
		t.Errorf("the narrowing became %v", job.Narrowing)
	}
}
