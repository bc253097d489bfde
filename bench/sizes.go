//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// sized is a cluster on which everything is some times its usual size: keys, ranges, and what each command is given.
type sized struct {
	*trial
	ctx     context.Context
	nodes   *devcluster.Cluster
	times   int
	column  string
	keys    int
	before  string // a timestamp, from before the damage
	failure error  // once set, steps do nothing
}

// sizes times every command and protocol at ten times its usual size, and at that size.
func (t *trial) sizes(ctx context.Context) error {
	for _, s := range []*sized{{times: 10, column: "ten times"}, {times: 1, column: "usual"}} {
		s.trial, s.ctx, s.keys = t, ctx, 1000*max(10, t.scaled(100))*s.times
		if err := errors.Join(s.run(), os.RemoveAll(t.dataDir())); err != nil {
			return err
		}
	}
	return nil
}

func (s *sized) run() error {
	options := s.ebbOptions(s.dataDir())
	options.Wrap = func(node int) []string { return s.pinned(node % nodes) }
	for _, i := range s.spread(s.n(ranges))[1:] {
		options.SplitKeys = append(options.SplitKeys, []byte(invoice(i)))
	}
	s.time("start nodes, init", func() (err error) {
		s.nodes, err = devcluster.Start(s.ctx, options)
		return err
	})
	if s.failure != nil {
		return s.failure
	}
	defer s.nodes.Stop()
	for _, steps := range []func(){s.bulk, s.points, s.etcdCalls, s.search, s.pages, s.repairs, s.records, s.upkeep} {
		steps()
	}
	return s.failure
}

func (s *sized) n(usual int) int { return usual * s.times }

func invoice(i int) string { return fmt.Sprintf("invoice/%024d", i) }

// spread returns n invoices that are evenly spaced.
func (s *sized) spread(n int) (picked []int) {
	for i := range n {
		picked = append(picked, i*s.keys/n)
	}
	return picked
}

// file writes a line for each of n invoices.
func (s *sized) file(name, header string, n int, line func(key string) string) {
	s.do(func() error {
		f, err := os.Create(filepath.Join(s.dataDir(), name))
		if err != nil {
			return err
		}
		w := bufio.NewWriter(f)
		_, _ = w.WriteString(header) // Flush reports any error
		for _, i := range s.spread(n) {
			_, _ = w.WriteString(line(invoice(i)) + "\n")
		}
		return errors.Join(w.Flush(), f.Close())
	})
}

func freshValue() string {
	var raw [192]byte
	for i := range raw {
		raw[i] = byte(rand.Uint32())
	}
	return base64.RawURLEncoding.EncodeToString(raw[:])
}

// do runs a step that is not timed.
func (s *sized) do(step func() error) {
	if s.failure == nil {
		s.failure = step()
	}
}

func (s *sized) time(name string, step func() error) {
	s.do(func() error {
		start := time.Now()
		if err := step(); err != nil {
			return fmt.Errorf("%s at %d times: %w", name, s.times, err)
		}
		took := 1000 * time.Since(start).Seconds()
		log.Printf("  %s, %s: %s ms", name, s.column, number(took))
		s.bySize.add(name+", ms", s.column, took)
		return nil
	})
}

// shell runs a line in the cluster's folder, with ebb as a command, and returns its standard output.
func (s *sized) shell(line string) (string, error) {
	binary, err := filepath.Abs(s.system.binary)
	if err != nil {
		return "", err
	}
	cmd := exec.CommandContext(s.ctx, "bash", "-o", "pipefail", "-ec", `ebb() { "$EBB" "$@"; }; `+line)
	cmd.Dir, cmd.Env = s.dataDir(), append(os.Environ(), "EBB="+binary, "T="+s.before, "EBB_ENDPOINTS="+strings.Join(s.nodes.Endpoints(), ","))
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", line, err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}

func (s *sized) prepare(line string) {
	s.do(func() error {
		_, err := s.shell(line)
		return err
	})
}

// command times a line, whose output must have want in it as whole words.
func (s *sized) command(name, line string, want any) {
	s.time(name, func() error {
		out, err := s.shell(line)
		if err != nil {
			return err
		}
		return says(out, want)
	})
}

var thousands = regexp.MustCompile(`\b,(\d{3})\b`)

func says(out string, want any) error {
	if !regexp.MustCompile(`\b` + regexp.QuoteMeta(fmt.Sprint(want)) + `\b`).MatchString(thousands.ReplaceAllString(out, "$1")) {
		return fmt.Errorf("the answer lacks %v: %.500s", want, out)
	}
	return nil
}
