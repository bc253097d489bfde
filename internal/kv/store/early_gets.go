package store

import (
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A TRIAL THAT GIVES WRONG ANSWERS, off unless EBB_TRIAL_EARLY_GETS is set. It measures the most that serving gets off the loop could gain.
// The worker that read a get looks it up in the cache. A stripe sees one get of each turn's, and the rest go when that one has its echo.
// It checks no lock, no write in flight and no range's own lease. See journal/stripes.md.

var (
	earlyGets       = os.Getenv("EBB_TRIAL_EARLY_GETS") != ""
	trialStripes, _ = strconv.Atoi(os.Getenv("EBB_TRIAL_STRIPES"))
)

type earlyAnswer struct {
	req      *pb.Request
	response *pb.Response
	done     func(*pb.Response)
}

type earlyAnswers struct {
	mu      sync.Mutex
	waiting []earlyAnswer
}

func (l *loop) getEarly(req *pb.Request, done func(*pb.Response)) bool {
	get := req.GetGet()
	if req.Meta || len(get.GetKeys()) != 1 || get.At > 0 || get.Claim != nil {
		return false
	}
	s, r := l.locate(req, *l.directory.Load())
	if r == nil {
		return false
	}
	v := s.env.Cache.Get(r.TrialEpoch(), get.Keys[0])
	if v == nil {
		return false
	}
	out := &struct {
		response pb.Response
		oneof    pb.Response_Get
		result   pb.GetResult
		versions [1]*pb.Version
	}{versions: [1]*pb.Version{v}}
	out.response.Result, out.oneof.Get, out.response.ClusterVersion = &out.oneof, &out.result, l.version.Load()
	out.result.At, out.result.Versions = max(v.At, req.Clock), out.versions[:]
	s.early.mu.Lock()
	s.early.waiting = append(s.early.waiting, earlyAnswer{req, &out.response, done})
	first := len(s.early.waiting) == 1
	s.early.mu.Unlock()
	if first {
		l.runner.Wake()
	}
	return true
}

func (s *stripe) takeEarly() {
	s.early.mu.Lock()
	all := s.early.waiting
	if len(all) > 0 {
		s.early.waiting = make([]earlyAnswer, 0, len(all))
	}
	s.early.mu.Unlock()
	if len(all) == 0 {
		return
	}
	s.mail.requests = append(s.mail.requests, s.timed(&pb.Request{Op: all[0].req.Op}, func(*pb.Response) {
		for part := range slices.Chunk(all, s.sizes.sharedAnswers) {
			s.loop.runner.Share(func() {
				for _, a := range part {
					a.done(a.response)
				}
			})
		}
	}))
}
