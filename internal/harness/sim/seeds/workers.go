package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/sim"
)

// runWorkers shares the seeds among processes of one thread each. They share no garbage collector,
// and a seed that hangs or brings down a goroutine of Pebble's takes only its own process with it.
func runWorkers(t *tally) error {
	var next atomic.Uint64
	var group errgroup.Group
	for range *workers {
		group.Go(func() error {
			var p *process
			defer func() { p.stop() }()
			for i := next.Add(1) - 1; i < *count && !t.hadEnough(); i = next.Add(1) - 1 {
				if p == nil {
					var err error
					if p, err = startProcess(); err != nil {
						return err
					}
				}
				r := p.run(*first + i)
				if t.add(r); r.Failure != "" { // a run that was cut short leaves its stores open
					p.stop()
					p = nil
				}
			}
			return nil
		})
	}
	return group.Wait()
}

type process struct {
	cmd     *exec.Cmd
	seeds   io.WriteCloser
	reports *json.Decoder
	stderr  bytes.Buffer
}

func startProcess() (*process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &process{cmd: exec.Command(self, "-worker", fmt.Sprint("-twice=", *twice), fmt.Sprint("-nodes=", *nodes))}
	p.cmd.Env, p.cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), &p.stderr
	if p.seeds, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	stdout, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.reports = json.NewDecoder(stdout)
	return p, p.cmd.Start()
}

func (p *process) run(seed uint64) (r report) {
	if err := errors.Join(json.NewEncoder(p.seeds).Encode(seed), p.reports.Decode(&r)); err != nil {
		p.stop()
		return report{Seed: seed, Failure: fmt.Sprintf("process died: %.4000s", &p.stderr)}
	}
	return r
}

func (p *process) stop() {
	if p != nil {
		_ = p.seeds.Close()
		_ = p.cmd.Wait() // how it ended has been reported
	}
}

// serve is the worker's side.
func serve() error {
	seeds, reports := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for seeds.More() {
		opts := sim.Options{Nodes: *nodes}
		if err := seeds.Decode(&opts.Seed); err != nil {
			return err
		}
		if err := reports.Encode(runSeed(opts)); err != nil {
			return err
		}
	}
	return nil
}
