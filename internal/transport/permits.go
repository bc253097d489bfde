package transport

import (
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxPermits is how many other permits may be learned or used before an unused one can be forgotten.
const maxPermits = 1 << 17

// Permits keeps the permits that a client has been given and shows them when they apply, much as
// a browser does cookies. Only a user without the HISTORY right is given any. The zero value is ready.
// A nil Permits keeps none.
type Permits struct {
	any          atomic.Bool
	mu           sync.Mutex
	newer, older map[int64]uint64
}

// Learn keeps the response's permit, if it has one.
func (p *Permits) Learn(resp *pb.Response) {
	if p == nil || resp.Permit == nil {
		return
	}
	p.any.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keep(resp.Permit.At, resp.Permit.Signature)
}

func (p *Permits) keep(at int64, signature uint64) {
	if p.newer == nil || len(p.newer) >= maxPermits {
		p.newer, p.older = map[int64]uint64{}, p.newer
	}
	p.newer[at] = signature
}

// Attach returns req, or a copy of it with the permit for the timestamp that it reads at.
func (p *Permits) Attach(req *pb.Request) *pb.Request {
	if p == nil || !p.any.Load() {
		return req
	}
	at := max(req.GetGet().GetAt(), req.GetPage().GetAt(), req.GetPutPin().GetPin().GetAt())
	if at == 0 {
		return req
	}
	if signature := p.Signature(at); signature != 0 {
		req = req.CloneVT()
		req.Permit = signature
	}
	return req
}

// Signature returns that of the permit for a timestamp, or 0 if there is none.
func (p *Permits) Signature(at int64) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	signature, found := p.newer[at]
	if !found {
		if signature, found = p.older[at]; found {
			p.keep(at, signature)
		}
	}
	return signature
}
