//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/bench/rates"
)

// generator lists the folders of package rates and of what it imports from this repository.
var generator = []string{
	"bench/rates", "internal/harness/drill/dataset", "internal/harness/drill/latency", "internal/harness/drill/record", "internal/harness/drill/traffic",
}

// buildOlder builds the node of an older checkout, and today's generator on that checkout's client, in a copy.
func (o *options) buildOlder(ctx context.Context, checkout string) (*system, error) {
	s := &system{name: filepath.Base(checkout), ratesOnly: (*trial).runOlder}
	tree := filepath.Join(o.dir, "older", s.name)
	err := os.CopyFS(tree, os.DirFS(checkout))
	for _, folder := range generator {
		err = errors.Join(err, os.RemoveAll(filepath.Join(tree, folder)), os.CopyFS(filepath.Join(tree, folder), os.DirFS(filepath.Join("..", folder))))
	}
	if err != nil {
		return nil, fmt.Errorf("copying %s: %w", checkout, err)
	}
	s.binary, s.generator = tree+".ebb", tree+".generator"
	return s, errors.Join(compile(ctx, checkout, "./cmd/ebb", s.binary), compile(ctx, filepath.Join(tree, "bench"), "./rates/older", s.generator))
}

// runOlder runs the chosen scenarios of package rates on an older build. It knows that build only by its commands.
func (t *trial) runOlder(ctx context.Context, chosen []string) (err error) {
	job := rates.Job{Step: t.step, Hold: t.hold, From: t.from, Scenarios: chosen}
	if err := t.newData(0); err != nil {
		return err
	}
	if job.Endpoints, err = freeAddresses(nodes); err != nil {
		return err
	}
	var c commands
	defer func() { c.Stop(); err = errors.Join(err, t.stop()) }()
	all := strings.Join(job.Endpoints, ",")
	for i, address := range job.Endpoints {
		c.lines[i] = append(t.pinned(i), t.system.binary, "node", "--data", filepath.Join(t.dataDir(), strconv.Itoa(i)), "--listen", address, "--join", all)
	}
	if err := c.startAll(); err != nil {
		return err
	}
	job.Pids, job.Shape, job.Splits = pids(&c), t.data.Shape, t.splits()
	args := []string{"init", "--endpoints", all}
	for _, k := range job.Splits {
		args = append(args, "--split", string(t.data.Bytes(k)))
	}
	if err := await(ctx, func(ctx context.Context) error { return exec.CommandContext(ctx, t.system.binary, args...).Run() }); err != nil {
		return fmt.Errorf("ebb init: %w", err)
	}
	input, err := json.Marshal(job)
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, t.system.generator)
	cmd.Stdin, cmd.Stderr, cmd.Env = bytes.NewReader(input), os.Stderr, append([]string{"GOGC=" + strconv.Itoa(generatorGC)}, os.Environ()...)
	out, err := cmd.Output()
	for line := range bytes.Lines(out) {
		var f rates.Figure
		if err := json.Unmarshal(line, &f); err != nil {
			return err
		}
		t.report(f.Measure, f.Value)
	}
	return err
}
