package store

import "time"

const (
	trafficEvery = 300 * time.Millisecond
	// lightTraffic is how many reads and syncs a second are too few to slow the engine's own work for.
	lightTraffic = 100
	// simulatedPace makes a simulation's few small batches wait.
	simulatedPace = 10 << 10
)

// traffic measures the requests that other work should give way to.
type traffic struct {
	// small counts the gets and the transactions, other than batches, since the last measurement.
	small int
	// work was then the count of reads and syncs.
	work     uint64
	measured time.Duration
	// serving says that there was more than light traffic before that.
	serving bool
}

// measureTraffic sets the pace of batches, and tells the engine whether anyone would notice its work.
// On a full disk, making room comes first.
func (s *Store) measureTraffic() {
	last, seconds := s.traffic, (s.now() - s.traffic.measured).Seconds()
	if seconds < trafficEvery.Seconds() {
		return
	}
	s.traffic = traffic{work: s.env.Reads + s.disk.syncs.Load(), measured: s.now()}
	s.traffic.serving = float64(s.traffic.work-last.work) > lightTraffic*seconds && !s.disk.room.short()
	s.engine.Serving(s.traffic.serving)
	switch {
	case s.batching.interval == 0:
		s.batches.pace = 0
	case s.cfg.Simulated:
		s.batches.pace = simulatedPace
	default:
		s.batches.pace = batchPace(float64(last.small) / seconds)
	}
}
