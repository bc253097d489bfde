package control

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A survey is reused for a time that grows with its cost.
const (
	surveyGoodFor     = 250 * time.Millisecond
	surveyGoodForNode = 5 * time.Millisecond
	// surveyRest is that time for each unit that drawing the picture took. The meta range may be down for want of CPU.
	surveyRest        = 10
	longestSurveyRest = 5 * time.Second
	// Clients never stop looking routes up, and the meta range may be down for want of room in the network. They find leaders by
	// themselves, so they make do with a picture that is older by routesGoodFor for each replica that was reported.
	routesGoodFor = time.Millisecond
)

// A survey's reports are all entered at time 0 and read at surveyAge, when they have settled and are still live.
const surveyAge = (settleTime + liveFor) / 2

// survey stands in for the leader's picture while the meta range is down.
type survey struct {
	mu      sched.Mutex // taken to use the fields below
	picture *picture
	expires time.Duration
	// routesExpire is expires for SurveyRoutes.
	routesExpire time.Duration
}

// SurveyStatus is the cluster's status as nodes tell it when asked directly.
func (c *Controller) SurveyStatus(ctx context.Context, f Facts) (*pb.Status, error) {
	return sched.WithLock(ctx, c.survey.mu, func() (*pb.Status, error) {
		p, err := c.surveyed(f.Nodes, c.survey.expires)
		if err != nil {
			return nil, err
		}
		f.metaDown = true
		return p.diagnose(surveyAge, f).status, nil
	})
}

// SurveyRanges is part of the directory as nodes tell it when asked directly.
func (c *Controller) SurveyRanges(ctx context.Context, nodes []*pb.Node, span *pb.Span, limit uint32) ([]*pb.RangeState, error) {
	return c.surveyRanges(ctx, nodes, span, limit, &c.survey.expires)
}

// SurveyRoutes is SurveyRanges for a lookup.
func (c *Controller) SurveyRoutes(ctx context.Context, nodes []*pb.Node, span *pb.Span, limit uint32) ([]*pb.Route, error) {
	states, err := c.surveyRanges(ctx, nodes, span, limit, &c.survey.routesExpire)
	return Routes(states), err
}

func (c *Controller) surveyRanges(ctx context.Context, nodes []*pb.Node, span *pb.Span, limit uint32, expires *time.Duration) ([]*pb.RangeState, error) {
	return sched.WithLock(ctx, c.survey.mu, func() ([]*pb.RangeState, error) {
		p, err := c.surveyed(nodes, *expires)
		if err != nil {
			return nil, err
		}
		states, _ := p.ranges(surveyAge, span, limit)
		return states, nil
	})
}

// surveyed returns a recent picture. It is shared, so it is not drawn under any one caller's deadline.
func (c *Controller) surveyed(nodes []*pb.Node, expires time.Duration) (*picture, error) {
	rt := c.cfg.Runtime
	if rt.Mono() < expires {
		return c.survey.picture, nil
	}
	reports := c.cfg.reports(c.ctx, nodes, &pb.Control_Survey{})
	if c.ctx.Err() != nil { // it has not waited for their answers, and would say that they are all down
		return nil, pb.Errorf(pb.Code_UNREACHABLE, "the node is stopping")
	}
	p, began, replicas := newPicture(), rt.Mono(), 0
	for _, report := range reports {
		replicas += len(report.Ranges)
		p.take(0, report)
	}
	goodFor := surveyGoodFor + time.Duration(len(nodes))*surveyGoodForNode + min(surveyRest*(rt.Mono()-began), longestSurveyRest)
	c.survey.picture, c.survey.expires = p, rt.Mono()+goodFor
	c.survey.routesExpire = c.survey.expires + min(time.Duration(replicas)*routesGoodFor, longestSurveyRest)
	return p, nil
}

// reports returns the full report of each of nodes that answers.
func (cfg *Config) reports(ctx context.Context, nodes []*pb.Node, how *pb.Control_Survey) (reports []*pb.Report) {
	for _, answer := range cfg.askAll(ctx, nodes, &pb.Control{Op: &pb.Control_Survey_{Survey: how}}) {
		if report := answer.GetControl().GetSurvey(); report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// AskAll sends one request to each of nodes, once and with a short deadline. The response is nil for a node that has gone.
func (c *Controller) AskAll(ctx context.Context, nodes []*pb.Node, op *pb.Control) []*pb.Response {
	return c.cfg.askAll(ctx, nodes, op)
}

func (cfg *Config) askAll(ctx context.Context, nodes []*pb.Node, op *pb.Control) []*pb.Response {
	ctx, cancel := cfg.Runtime.WithTimeout(ctx, roundTimeout+time.Duration(len(nodes))*route.ConnectShare)
	defer cancel()
	answers := make([]*pb.Response, len(nodes))
	sched.Parallel(cfg.Runtime, len(nodes), roundWidth, func(i int) {
		if nodes[i].Gone() {
			return
		}
		var err error
		if answers[i], err = cfg.Call(ctx, nodes[i].Id, &pb.Request{Op: &pb.Request_Control{Control: op}}); err != nil {
			answers[i] = pb.Failure(err)
		}
	})
	return answers
}
