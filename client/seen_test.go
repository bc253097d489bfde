//go:build integration

package client_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestAConfirmedPlainRewindDoesLittleMoreThanItsPreview(t *testing.T) {
	for name, listed := range map[string]bool{"spans": false, "listed keys": true} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, c, 100)
			plan := client.RewindPlan{Spans: s.all(), To: s.set("app", map[int]string{0: "good"})}
			if listed {
				plan.Spans = nil
				for i := range client.MaxRewindSpans + 1 {
					plan.Spans = append(plan.Spans, client.Key(s.key(i)))
				}
			}
			refused := func(p *client.Preview) {
				before := s.rows(client.Current)
				_, err := s.Rewind(ctx, p.Confirmed())
				s.fails(err, client.ErrRefused)
				s.same(s.rows(client.Current), before)
			}
			s.set("bad", map[int]string{0: "bad"})
			p, many := s.preview(plan), map[int]string{}
			for i := range 200 {
				many[1+i] = "good"
			}
			s.set("app", many)
			refused(p)

			p = s.preview(plan)
			s.rewind(s.repairOf(plan.To, "bad"))
			refused(p)

			p = s.preview(plan)
			s.set("app", map[int]string{0: "one more"})
			s.rewind(p.Confirmed())
			s.same(s.rows(client.Current), "[0=good]")
		})
	}
}

func TestNoBurstSlipsInBeforeAConfirmedRewindCommits(t *testing.T) {
	s := newSpace(t, c, 100)
	burst := make([]client.Write, 200)
	for i := range burst {
		burst[i] = s.putOf(1+i, "good")
	}
	for round := range 60 {
		to := s.set("app", map[int]string{0: "good"})
		s.set("bad", map[int]string{0: "bad"})
		p := s.preview(client.RewindPlan{Spans: s.all(), To: to})
		job, err := s.StartRewind(ctx, p.Confirmed())
		s.ok(err)
		time.Sleep(time.Duration(round) * 100 * time.Microsecond)
		written := s.txn("app", burst...)
		if job, err = s.WaitRewind(ctx, job.ID, nil); err != nil {
			s.fails(err, client.ErrRefused)
		} else if written < job.At {
			t.Fatalf("rewind %d discarded 200 writes that its preview had not shown: they were written at %d, and it committed at %d", job.ID, written, job.At)
		}
		p.Close()
	}
}

func TestAConfirmedRewindOfAListCountsOnlyItsKeys(t *testing.T) {
	s := newSpace(t, c, 100)
	plan := client.RewindPlan{To: s.set("app", map[int]string{0: "good"})}
	for i := range client.MaxRewindSpans + 1 {
		plan.Spans = append(plan.Spans, client.Key(s.key(2*i)))
	}
	s.set("bad", map[int]string{0: "bad"})
	p, between := s.preview(plan), map[int]string{}
	for i := range 200 {
		between[2*i+1] = "good"
	}
	s.set("app", between)
	before := s.rows(client.Current)
	s.rewind(p.Confirmed())
	s.same(s.rows(client.Current), append([]string{"0=good"}, before[1:]...))
}
