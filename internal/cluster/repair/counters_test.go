package repair

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// draws are ways to take a counter's n-th number or block.
var draws = map[string]func(n int) op{
	"adds of one":    func(int) op { return op{key: "n/invoice", amount: 1} },
	"adds of blocks": func(int) op { return op{key: "n/invoice", amount: 100} },
	"puts of one":    func(n int) op { return put("n/invoice", strconv.Itoa(n)) },
	"puts of blocks": func(n int) op { return put("n/invoice", strconv.Itoa(100*n)) },
}

func (s *store) lowersCounters(p *Plan) bool {
	lowered, err := p.LoweredCounters(s.Context(), under("balance/"))
	s.must(err)
	return len(lowered) > 0
}

// Once the planner has a long chain, later rounds bring only its new writes. It has the counter's because it follows
// a busy balance in the same range.
func TestCounterWhoseFirstBadDrawIsInsideTheFence(t *testing.T) {
	for name, draw := range draws {
		for _, length := range []int{2, chain.Short + 1} {
			t.Run(name+"/"+strconv.Itoa(length), func(t *testing.T) {
				s := newStore(t)
				p := s.plan(s.now, pb.Rule_KEEP)
				for range length {
					s.commit("bad", op{key: "balance/ada", amount: -5})
				}
				s.round(p, 1)
				for n := range length {
					s.commit("good", draw(n+1))
				}
				if s.round(p, 1); s.lowersCounters(p) {
					t.Fatal("a counter with only good writes is said to be lowered")
				}
				s.commit("bad", draw(length+1), put("invoice/1", "due"))
				s.must(s.batch.Commit())
				s.must(p.Finish(t.Context(), []Reading{{p.Spans, s.now}}))
				if s.must(p.Solve(t.Context())); !s.lowersCounters(p) {
					t.Error("the counter would be lowered unasked")
				}
			})
		}
	}
}

func TestSingleBlockIsKnownByTheDrawBeforeIt(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			s := newStore(t)
			s.commit("good", draw(1))
			s.commit("good", draw(2))
			p := s.plan(s.now, pb.Rule_KEEP)
			s.commit("bad", draw(3))
			if s.round(p, 1); !s.lowersCounters(p) {
				t.Error("the counter would be lowered unasked")
			}
		})
	}
}

// history is a key's writes, each "tag value", where a value with a sign is an add. Each trailing * is another key that the
// transaction wrote. The rewind goes back to the bar, and takes back the tag b.
func (s *store) history(key, history string) *Plan {
	var p *Plan
	for i, write := range strings.Fields(history) {
		if write == "|" {
			p = s.plan(s.now, pb.Rule_KEEP)
			continue
		}
		tag, value := map[byte]string{'g': "good", 'b': "bad"}[write[0]], strings.TrimRight(write[1:], "*")
		ops := []op{put(key, strings.TrimPrefix(value, "="))}
		if value[0] != '=' {
			amount, err := strconv.ParseInt(value, 10, 64)
			s.must(err)
			ops[0] = op{key: key, amount: amount}
		}
		for j := range strings.Count(write, "*") {
			ops = append(ops, put(numbered("record/", 100*i+j), "due"))
		}
		s.commit(tag, ops...)
	}
	s.round(p, 1)
	return p
}

func TestRepairAsksAboutWhateverMayBeACounter(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		key, history string
		counter      bool
	}{
		"inside JSON":               {"a/x", `g={"n":7,"of":"eu"} | b={"n":8,"of":"eu"}`, true},
		"inside JSON, in quotes":    {"a/x", `g={"n":"99"} | b={"n":"100"}*`, true},
		"blocks inside JSON":        {"a/x", `g={"n":100} g={"n":200} | b={"n":300}`, true},
		"two inside JSON":           {"a/x", `g=[1,50] | b=[2,50] b=[2,51]`, true},
		"beside a date":             {"a/x", `g={"next_id":7,"at":"09:00"} | b={"next_id":8,"at":"09:01"}`, true},
		"given back":                {"a/x", `| b+1 g+1 g-1 g+1`, true},
		"given back at once":        {"a/x", `g+1 g+1 | b+1 g-1`, true},
		"reset":                     {"a/x", `g+500 | g=0 b+1 g+1`, true},
		"reset, then blocks":        {"a/x", `g+500 | g=0 b+20 g+35`, true},
		"part of a block returned":  {"a/x", `| b+100 g+100 g-37 g+100`, true},
		"a block of a new size":     {"a/x", `g+100 g+100 | b+500`, true},
		"a block after single ones": {"a/x", `g+1* g+1* | b+50*`, true},
		"after uneven blocks":       {"a/x", `g+10 g+35 g+20 | b+500`, true},
		"one for each record":       {"a/x", `| b+3*** g+5*****`, true},
		"one for each two keys":     {"a/x", `| b+3****** g+2****`, true},
		"beyond what fits a step":   {"seq/x", `g=-9000000000000000000 | b+9000000000000000000 b+9000000000000000000`, true},
		"beside an edit":            {"a/x", `g={"p":"a","i":{"next":7}} | b={"p":"a","i":{"next":8}} b={"p":"b","i":{"next":8}}`, true},
		"the second of two":         {"a/x", `g={"last":0,"Next":7,"at":"a"} | b={"last":0,"Next":8,"at":"b"} b={"last":0,"Next":9,"at":"c"}`, true},
		"as text":                   {"a/x", `g=INV-7 g=INV-8 | b=INV-9`, true},
		"downwards":                 {"a/x", `g=1000 | b-1 g-1`, true},
		"by its name":               {"seq/x", `| b+30* g+45*`, true},
		"a deposit after a refund":  {"a/x", `g-5 g+10 g+35 g+20 | b+9000`, true},
		"charges":                   {"a/x", `g+30* g+30* | b+3000* g+45*`, true},
		"a subscription":            {"a/x", `| b+30* g+30* g-30 g+30*`, true},
		"deposits and a payment":    {"a/x", `| b+9000 g+50 g-20 g+75`, true},
		"a revision":                {"a/x", `g={"rev":1,"total":5} | b={"rev":2,"total":0} b={"rev":3,"total":9}`, true},
		"two equal blocks":          {"a/x", `g+100 | b+100`, true},
		"a block after a number":    {"a/x", `g+1* | b+50`, true},
		"a reset taken back":        {"seq/x", `g+500 | b=0 g+1 g+1`, true},

		"a deposit":               {"a/x", `g=100 | b+9000`, false},
		"a deposit after another": {"a/x", `g+100 | b+9000`, false},
		"a double charge":         {"a/x", `g+50* | b+50*`, false},
		"a total":                 {"a/x", `g={"total":100} | b={"total":10000}`, false},
		"a name":                  {"a/x", `g={"by":"v1"} | b={"by":"v2"}`, false},
		"a price":                 {"a/x", `g={"price":1.1} | b={"price":1.2}`, false},
		"a date":                  {"next_due/x", `g=1800000000 | b=1802600000*`, false},
		"a counterparty":          {"counterparty/x", `| b+30* g+45*`, false},
		"JSON that stays":         {"a/x", `g={"n":7} | b={"n":8} g={"n":9}`, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStore(t)
			if got := s.lowersCounters(s.history(c.key, c.history)); got != c.counter {
				t.Errorf("%s: refused is %v", c.history, got)
			}
		})
	}
}

func TestKeyFromBeforeTheHistoryKeptMayBeACounter(t *testing.T) {
	s := newStore(t)
	s.commit("good", put("number", "INV-4711"))
	s.views[0].Threshold = s.now
	p := s.plan(s.now, pb.Rule_KEEP)
	s.commit("bad", put("number", "INV-4712"))
	if s.round(p, 1); !s.lowersCounters(p) {
		t.Error("the counter would be lowered unasked")
	}
}

// Its history is that of two equal blocks of numbers.
func TestLoneDoubleChargeIsTakenForACounter(t *testing.T) {
	s := newStore(t)
	var err error
	if s.lowersCounters(s.history("account/ada", `g+999 | b+999`)) {
		err = errors.New("its repair is refused")
	}
	knownbug.Shows(t, "refused", err)
}

// Its history is that of an invoice and its damage.
func TestNewCounterInTextIsSetBackUnasked(t *testing.T) {
	s := newStore(t)
	var err error
	if !s.lowersCounters(s.history("a/x", `g=INV-1 | b=INV-2`)) {
		err = errors.New("it is set back unasked")
	}
	knownbug.Shows(t, "set back unasked", err)
}
