package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// startGateways returns the options of the traffic's clients, which reach the cluster through gateways if the run has any.
func (r *runner) startGateways(ctx context.Context) (_ client.Options, err error) {
	options, flags := r.client, []string(nil)
	if r.gateways == 0 {
		return options, nil
	}
	if options.Endpoints = nil; r.secure {
		r.auditor.alsoVia = "gateway"
		if flags, err = r.gatewayLogin(ctx); err != nil {
			return options, err
		}
		options.TLS = options.TLS.Clone()
		options.TLS.ServerName = "127.0.0.1" // as HTTP and etcd callers would have it
	}
	for range r.gateways {
		g, err := r.cluster.AddGateway(flags...)
		if err == nil {
			err = g.AwaitReady(ctx)
		}
		if err != nil {
			return options, err
		}
		r.running, options.Endpoints = append(r.running, g), append(options.Endpoints, g.Address)
	}
	return options, nil
}

func (r *runner) gatewayLogin(ctx context.Context) (flags []string, _ error) {
	certs, tokenFile := filepath.Join(r.dir, "certs"), filepath.Join(r.dir, "gateway.token")
	if text, err := exec.CommandContext(ctx, r.binary, "certs", "--dir", certs, "--gateway").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("making the gateways' certificate: %w\n%s", err, text)
	}
	token := client.NewToken()
	err := r.admin.AddUser(ctx, client.User{Name: "gateway"}, token)
	return []string{"--certs", filepath.Join(certs, "gateway"), "--token-file", tokenFile}, errors.Join(err, os.WriteFile(tokenFile, []byte(token), 0o600))
}

// harassGateways kills, stops and pauses each gateway again and again until finish is called, which returns once they all serve.
func (r *runner) harassGateways(ctx context.Context) (finish func() ([]record.Fault, error)) {
	type outcome struct {
		made []record.Fault
		err  error
	}
	during, stop := context.WithCancel(ctx)
	ended := make(chan outcome, len(r.running))
	for i, g := range r.running {
		go func() {
			var out outcome
			random := rand.New(rand.NewPCG(r.seed, uint64(i)+uint64(r.clock())))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			for turn := i; out.err == nil && sched.Sleep(during, sched.Real, upTo(4*time.Second)); turn++ {
				fault := record.Fault{Kind: []string{"kill a gateway", "pause a gateway", "terminate a gateway"}[turn%3]}
				switch fault.Call = r.clock(); turn % 3 {
				case 0:
					g.Kill()
					time.Sleep(upTo(time.Second))
					out.err = g.Restart()
				case 1:
					g.Pause()
					time.Sleep(upTo(7 * time.Second))
					g.Resume()
				default:
					g.Terminate()
					out.err = g.Restart()
				}
				fault.Return = r.clock()
				out.made = append(out.made, fault)
			}
			ended <- out
		}()
	}
	return func() (made []record.Fault, err error) {
		stop()
		for range r.running {
			out := <-ended
			made, err = append(made, out.made...), errors.Join(err, out.err)
		}
		r.totals["faults of gateways"] += len(made)
		return made, err
	}
}

func (r *runner) awaitGateways(ctx context.Context) (err error) {
	for _, g := range r.running {
		err = errors.Join(err, g.AwaitReady(ctx))
	}
	return err
}
