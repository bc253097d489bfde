//go:build integration && linux

package wide

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkStrained rewinds every range while all the nodes share one core, one is killed, and ranges split.
//
//	go test -tags integration ./test/wide -run - -bench Strained -benchtime 1x -ranges 60000 -procs 1
func BenchmarkStrained(b *testing.B) {
	r := newRig(b, *ranges)
	good := r.now()
	r.fill(r.db, r.ranges, 1, 1, "bad")
	mask, err := exec.Command("taskset", "-pc", fmt.Sprint(os.Getpid())).Output()
	r.must(err)
	_, all, _ := strings.Cut(strings.TrimSpace(string(mask)), ": ")
	r.confine(all[strings.LastIndexAny(all, ",-")+1:])
	mend := r.killAndSplit()
	var job client.Rewind
	r.timed("rewind-s", func() { job, err = r.db.Rewind(r.Context(), client.RewindPlan{Spans: everything, To: good}) })
	r.report("attempts", float64(job.Attempt))
	r.confine(all)
	mend()
	if r.must(err); r.digest(job.At, true) != 0 || r.digest(job.At-1, true) == 0 {
		r.Fatal("the rewind left the wrong rows")
	}
}

// confine keeps the running nodes to some cores.
func (r *rig) confine(cores string) {
	for i := range *nodes {
		pid := fmt.Sprint(r.cluster.Pid(i))
		if _, err := os.Stat("/proc/" + pid); err == nil {
			r.must(exec.Command("taskset", "-apc", cores, pid).Run())
		}
	}
}
