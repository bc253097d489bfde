package ledger

import (
	"fmt"
	"reflect"
	"testing"
)

// The keys of a small journal.
const balance, first, second, counter = 1, 2, 3, 4

// audited returns a service with two bad invoices, of which the second is paid, and its list of wrong answers.
func audited() (*Service, *[]string) {
	var wrong []string
	s := New(Options{Schema: Schema{Invoices: 1}, Check: func(right bool, format string, args ...any) {
		if !right {
			wrong = append(wrong, fmt.Sprintf(format, args...))
		}
	}})
	s.txns = []txn{
		{at: 10, writes: []write{{balance, 5, put}}},
		{at: 20, bad: true, invoice: first, writes: []write{{first, 100, put}, {balance, 100, add}, {counter, 1, left}}},
		{at: 30, bad: true, invoice: second, writes: []write{{second, 200, put}, {balance, 200, add}, {counter, 2, left}}},
		{at: 40, writes: []write{{second, -200, put}, {balance, -200, add}}},
		{at: 50, writes: []write{{balance, 7, add}}},
	}
	return s, &wrong
}

func TestReplayAppliesTheRule(t *testing.T) {
	for name, c := range map[string]struct {
		dependents bool
		effects    []Effect
		second     claim
	}{
		"keep": {false, []Effect{{Undone: 1, Kept: []int64{30}}, {Undone: 1}}, holds},
		"undo": {true, []Effect{{Undone: 2, Discarded: []int64{40}}, {Undone: 3}}, absent},
	} {
		s, wrong := audited()
		s.observations = []observation{
			{balance, 59, 112, holds}, {balance, 60, 12, holds}, {balance, 70, 112, holds},
			{first, 60, 0, absent}, {second, 60, -200, c.second}, {counter, 60, 2, holds}, {first, 70, 100, holds},
		}
		v := s.Replay([]Rewind{{At: 60, Dependents: c.dependents}, {At: 70, Undo: true}}, nil)
		if len(*wrong) > 0 || !reflect.DeepEqual(v.Effects, c.effects) || v.Bad != 2 {
			t.Errorf("%s: %+v, with the wrong answers %q", name, v, *wrong)
		}
	}
}

func TestReplayNoticesWrongAnswers(t *testing.T) {
	right := func() *Books {
		return &Books{At: 60, Rows: 3, Checksum: rowID(balance, 12) + rowID(second, -200) + rowID(counter, 2)}
	}
	for name, spoil := range map[string]func(*Service, *Books){
		"":                      func(*Service, *Books) {},
		"a stale read":          func(s *Service, _ *Books) { s.observations = []observation{{balance, 60, 112, holds}} },
		"a lost row":            func(s *Service, _ *Books) { s.observations = []observation{{second, 60, 0, absent}} },
		"an overdraft":          func(s *Service, _ *Books) { s.observations = []observation{{balance, 60, 13, atLeast}} },
		"a needless refusal":    func(s *Service, _ *Books) { s.observations = []observation{{balance, 60, 12, below}} },
		"a listing's extra":     func(s *Service, _ *Books) { s.observations = []observation{{9, 60, 1, sumsTo}} },
		"a number used twice":   func(s *Service, _ *Books) { s.txns[4].invoice = first },
		"a half-applied rewind": func(_ *Service, b *Books) { b.Checksum += rowID(balance, 112) - rowID(balance, 12) },
	} {
		s, wrong := audited()
		books := right()
		spoil(s, books)
		if s.Replay([]Rewind{{At: 60}}, []*Books{books}); len(*wrong) != min(len(name), 1) {
			t.Errorf("%q gave the wrong answers %q", name, *wrong)
		}
	}
}

func TestReplayJudgesAPreviewAtItsOwnTime(t *testing.T) {
	beforeThePayment := &Books{At: 35, Rows: 2, Checksum: rowID(balance, 5) + rowID(counter, 2)}
	for at, wrongAnswers := range map[int64]int{35: 0, 45: 1} {
		s, wrong := audited()
		beforeThePayment.At = at
		if v := s.Replay([]Rewind{{At: 60, Preview: beforeThePayment}}, nil); len(*wrong) != wrongAnswers || v.Effects[0].Undone != 1 {
			t.Errorf("a preview at %d gave the wrong answers %q, and then the rewind %+v", at, *wrong, v.Effects)
		}
	}
}

func TestBooksNoticeEachPartOfACutTransaction(t *testing.T) {
	rows := [][2]string{
		{"bal/000000000", "70"}, {"bal/000000001", "30"},
		{"idx/000000000/00000001", "100"}, {"inv/00000000/00000001", `{"account":0,"number":1,"total":100}`},
		{"idx/000000001/00000002", "40"}, {"inv/00000000/00000002", `{"account":1,"number":2,"total":40,"paid":true}`},
		{"post/000000000/0000000000000001", `{"from":0,"to":1,"amount":30}`},
		{"post/000000001/0000000000000002", `{"from":1,"invoice":2,"amount":40}`},
	}
	for missing := -1; missing < len(rows); missing++ {
		s, wrong := audited()
		part := Books{accounts: make([]account, len(s.floors))}
		for i, row := range rows {
			if i == missing {
				continue
			}
			if err := part.enter([]byte(row[0]), []byte(row[1])); err != nil {
				t.Fatal(err)
			}
		}
		if b := s.total(1, []Books{part}); (b.Unbalanced > 0) != (missing >= 0) || len(*wrong) != b.Unbalanced {
			t.Errorf("without row %d, %d accounts are out of balance: %q", missing, b.Unbalanced, *wrong)
		}
	}
}
