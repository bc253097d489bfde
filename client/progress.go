package client

import (
	"context"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// Progress says how far a node has got in working out a rewind. The zero value says nothing.
// A rewind goes through its steps again, much more quickly, for what has been written meanwhile.
type Progress struct {
	// Step says in a few words what the node is doing.
	Step string
	// Done and Total count that step's work. Total is 0 if it is not known.
	Done, Total uint64
}

var progressSteps = map[pb.Progress_Step]string{
	pb.Progress_READING:  "reading the ranges",
	pb.Progress_COUNTING: "counting transactions",
	pb.Progress_SUMMING:  "totalling the changes",
	pb.Progress_STAGING:  "preparing the ranges",

	pb.Progress_FIXING:        "going through the ranges",
	pb.Progress_FIXING_ACROSS: "going through the transactions that cross ranges",
}

func progressOf(p *pb.Progress) Progress {
	return Progress{Step: progressSteps[p.GetStep()], Done: p.GetDone(), Total: p.GetTotal()}
}

// String returns the step and how much of it is done, or nothing for the zero value.
func (p Progress) String() string {
	switch {
	case p.Total > 0:
		return fmt.Sprintf("%s, %d%%", p.Step, 100*p.Done/p.Total)
	case p.Done > 0:
		return fmt.Sprintf("%s, %s done", p.Step, text.Count(p.Done, "range"))
	}
	return p.Step
}

type progressKey struct{}

// WithProgress returns a context under which Preview, and the listings of a preview, tell report how far the node has got.
// They do so about twice a second for as long as they wait, perhaps from several goroutines. For a rewind, see Rewind.Progress.
func WithProgress(ctx context.Context, report func(Progress)) context.Context {
	return context.WithValue(ctx, progressKey{}, report)
}

func reportProgress(ctx context.Context, p *pb.Progress) {
	if report, _ := ctx.Value(progressKey{}).(func(Progress)); report != nil && p != nil {
		report(progressOf(p))
	}
}
