package eager

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// An invoice is issued and paid. Whatever is then rewound, undone and redone, no undo brings the payment back
// while a later rewind has the invoice off.
func TestNoChainOfUndosLeavesAPaymentWithoutItsInvoice(t *testing.T) {
	for seed := range 4 * *histories {
		r, s := rand.New(rand.NewPCG(uint64(seed), 1)), New([]string{"invoice", "owed", "payment"})
		for i, writes := range [][]Write{
			{{Key: "owed", Value: "0"}},
			{{Key: "invoice", Value: "50"}, {Op: Add, Key: "owed", Amount: 50}},
			{{Key: "payment", Value: "50"}, {Op: Add, Key: "owed", Amount: -50}},
		} {
			if err := s.Commit(&Txn{At: int64(10 * (i + 1)), Tag: "t", Writes: writes}); err != nil {
				t.Fatal(err)
			}
		}
		var story []string
		for now := int64(40); now < 200; now += 10 {
			p := Plan{Spans: all, To: 15 + 10*r.Int64N(now/10-1)}
			if n := len(s.jobs); n >= 2 && r.IntN(5) > 0 {
				p = Plan{Undoes: s.jobs[r.IntN(n)]}
				story = append(story, fmt.Sprintf("%d: undo %d", now, p.Undoes.At))
			} else {
				if p.To < 30 && r.IntN(3) == 0 {
					p.Tags = []string{"t"}
				}
				story = append(story, fmt.Sprintf("%d: to %d %v", now, p.To, p.Tags))
			}
			if j, err := s.Rewind(p, now, "rewind"); err != nil {
				t.Fatal(err)
			} else if s.Get("owed", now).Value == "-50" {
				if len(j.on) > 0 && s.offByALaterRewind(s.chains["invoice"][0], now, j.Undoes) {
					t.Fatalf("seed %d: %q", seed, story)
				}
				break
			}
		}
	}
}

// offByALaterRewind reports whether a write was off at some time because of a rewind, made or redone after a job, to before that job.
func (s *Store) offByALaterRewind(w *write, at int64, job *Job) bool {
	at = w.flips[w.flipsBy(at)-1]
	i := slices.IndexFunc(s.jobs, func(j *Job) bool { return j.At == at })
	if at <= job.At {
		return false
	}
	own, _ := job.origin()
	switch first, inForce := s.jobs[i].origin(); {
	case !inForce:
		return s.offByALaterRewind(w, first.At-1, job)
	case first.To >= job.At:
		return s.offByALaterRewind(w, first.To, job)
	default:
		return first != own
	}
}
