package repair

import (
	"cmp"
	"context"
	"time"
)

// The router asks a range again and again until its time is up, and a reading that then fails ends the plan. So a rewind waits for a range
// for as long as it would take to make its plan anew. A range that is down for good at most doubles the time that is lost.

// RangePatience is how long any plan waits for a range: several elections.
const RangePatience = 20 * time.Second

// worth has the monotonic time at which a plan began to read, and how long it took from then until it was first solved.
type worth struct{ began, took time.Duration }

// Worth returns the time that would be lost with a plan.
func Worth(p *Plan) time.Duration { return cmp.Or(p.worth.took, p.env.Runtime.Mono()-p.worth.began) }

type patientKey struct{}

// patient returns a context for reading on behalf of a plan. A preview has a caller, who would rather hear of the trouble.
func patient(ctx context.Context, p *Plan) context.Context {
	if p.Job == 0 {
		return ctx
	}
	return context.WithValue(ctx, patientKey{}, p)
}

// patience returns how long a range may take to answer.
func patience(ctx context.Context) time.Duration {
	if p, ok := ctx.Value(patientKey{}).(*Plan); ok {
		return max(RangePatience, Worth(p))
	}
	return RangePatience
}
