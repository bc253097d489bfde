package rewind

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// takeOverTimeout is how long the meta leader waits for another node to take a job over. It allows itself twice that.
const takeOverTimeout = time.Second

// Places is how the meta leader gives jobs to other nodes. Place and Replace are those of placement.Jobs.
type Places interface {
	Place(*pb.JobPlace) uint32
	Replace(*pb.JobPlace) uint32
	// Ask has a node call TakeOver.
	Ask(ctx context.Context, node uint32, req *pb.Control_TakeOver) error
}

func placeOf(job *pb.Job) *pb.JobPlace {
	return &pb.JobPlace{Key: pb.PlaceKey(job.Undoes, job.Fix, job.To), Node: job.Coordinator}
}

// replaceQuiet finds another coordinator for a job. That is this node only if no other will do, since a plan could take all of its cores.
func (j *Jobs) replaceQuiet(ctx context.Context, job *pb.Job) (*pb.Job, error) {
	req := &pb.Control_TakeOver{Job: job.Id, Takeovers: job.Takeovers}
	if j.cfg.Places != nil {
		if node := j.cfg.Places.Replace(placeOf(job)); node != 0 && j.askToTakeOver(ctx, node, req) == nil {
			return j.read(ctx, job.Id)
		}
	}
	ctx, cancel := j.rt.WithTimeout(j.ctx, 2*takeOverTimeout)
	defer cancel()
	return j.takeOver(ctx, req)
}

// relieveStarved moves a job that has yet to fence, if its coordinator has been short of CPU for long enough.
func (j *Jobs) relieveStarved(ctx context.Context, job *pb.Job, now int64) {
	if j.cfg.Places == nil || job.Phase != pb.Job_ARMING {
		return
	}
	place := placeOf(job)
	place.Worked = now - job.Requested
	if node := j.cfg.Places.Place(place); node != 0 && node != job.Coordinator {
		_ = j.askToTakeOver(ctx, node, &pb.Control_TakeOver{Job: job.Id, Takeovers: job.Takeovers, Starved: true}) // it is asked again soon
	}
}

func (j *Jobs) askToTakeOver(ctx context.Context, node uint32, req *pb.Control_TakeOver) error {
	ctx, cancel := j.rt.WithTimeout(ctx, takeOverTimeout)
	defer cancel()
	return j.cfg.Places.Ask(ctx, node, req)
}

// TakeOver makes this node a job's coordinator, unless the request is out of date.
func (j *Jobs) TakeOver(ctx context.Context, req *pb.Control_TakeOver) error {
	if j.runner.Coordinates(req.GetJob()) {
		return pb.Errorf(pb.Code_CONFLICT, "node %d has yet to end its last turn at job %d", j.cfg.Node, req.GetJob())
	}
	_, err := j.takeOver(ctx, req)
	return err
}

func (j *Jobs) takeOver(ctx context.Context, req *pb.Control_TakeOver) (*pb.Job, error) {
	var orphaned uint64
	var taken bool
	job, err := j.change(ctx, req.GetJob(), func(job *pb.Job) {
		if taken = !ended(job) && job.Takeovers == req.GetTakeovers() && (!req.GetStarved() || job.Phase == pb.Job_ARMING); !taken {
			return
		}
		if orphaned = 0; job.Phase == pb.Job_FENCING {
			orphaned = job.Attempt
		}
		why := "went quiet"
		if req.GetStarved() {
			why = "was short of CPU"
		}
		j.noteSetback(job, fmt.Sprintf("its coordinator, node %d, %s, and node %d took over", job.Coordinator, why, j.cfg.Node))
		job.Coordinator, job.Takeovers, job.Priority = j.cfg.Node, job.Takeovers+1, false
		if undecided(job) {
			beginNextAttempt(job)
		}
	})
	if err == nil && taken {
		j.cfg.Logger.Info("taking over a rewind", "rewind", job.Id, "phase", job.Phase.String(), "starved", req.GetStarved())
		j.launch(&coordinator{job: job, orphaned: orphaned})
	}
	return job, err
}
