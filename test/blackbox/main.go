// Blackbox tests Ebb's promises from outside. It starts a cluster of real processes, records what
// clients send and get back while nodes fail, and checks the record. docs/testing.md explains it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
)

func main() {
	o := defaults()
	flag.DurationVar(&o.duration, "duration", o.duration, "how long to go on starting rounds")
	flag.DurationVar(&o.round, "round", o.round, "how long the faults of a round last")
	flag.DurationVar(&o.patience, "patience", o.patience, "how long the cluster may take to serve again after a round")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64N(1e9), "chooses the calls and the faults, but not their timing (default random)")
	flag.IntVar(&o.nodes, "nodes", o.nodes, "nodes in the local cluster")
	flag.IntVar(&o.gateways, "gateways", 0, "send the traffic through so many gateways, and kill and pause those too")
	flag.IntVar(&o.cores, "cores", o.cores, "cores for each local node; with more than two it runs stripes")
	flag.IntVar(&o.ranges, "ranges", o.ranges, "ranges to start with")
	flag.IntVar(&o.rate, "rate", o.rate, "operations a second to offer")
	flag.DurationVar(&o.retention, "retention", 0, "the retention to set (default 6s, or with --endpoints what the cluster has)")
	flag.BoolVar(&o.etcd, "etcd", false, "read and write through the etcd protocol")
	flag.BoolVar(&o.http, "http", false, "read and write through the HTTP API, and send some writes twice")
	flag.BoolVar(&o.deadlines, "deadlines", false, "with --http: send each call's deadline as the clients do, instead of hanging up at it")
	flag.BoolVar(&o.secure, "secure", false, "give the local cluster TLS and logins, and check rights")
	flag.BoolVar(&o.powerLoss, "power-loss", false, "put each node on an ext4 image of its own, and also stall those and cut their power (needs root)")
	flag.StringVar(&o.binary, "ebb", "", "the ebb program to test (default: built from the current module)")
	flag.StringVar(&o.dir, "dir", "", "a new `folder` for the nodes, and for the record of a failure (default: a temporary one)")
	endpoints := flag.String("endpoints", "", "use the cluster at these `addresses`, with commas, and make no faults")
	ca := flag.String("ca", "", "with --endpoints: the `file` of the cluster's CA certificate")
	tokenFile := flag.String("token-file", "", "with --endpoints: a `file` with an administrator's token")
	flag.Lookup("seed").DefValue = "0"
	flag.Parse()

	if err := errors.Join(o.connectTo(*endpoints, *ca, *tokenFile), o.validate(flag.Args())); err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(2)
	}
	// The first interrupt ends the run with its present round checked, and a second ends it at once.
	enough, restore := signal.NotifyContext(context.Background(), os.Interrupt)
	context.AfterFunc(enough, restore)
	if _, err := run(enough, o, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func (o *options) connectTo(endpoints, ca, tokenFile string) error {
	if endpoints == "" {
		if ca != "" || tokenFile != "" {
			return errors.New("--ca and --token-file need --endpoints")
		}
		return nil
	}
	if o.secure {
		return errors.New("--secure is for a local cluster; with --endpoints, give --ca and --token-file")
	}
	if o.powerLoss {
		return errors.New("--power-loss is for a local cluster; with --endpoints, make the faults yourself")
	}
	o.client.Endpoints = strings.Split(endpoints, ",")
	return o.logIn(ca, tokenFile)
}

func (o *options) logIn(ca, tokenFile string) (err error) {
	if ca != "" {
		if o.client.TLS, err = transport.ClientTLS(ca); err != nil {
			return err
		}
	}
	if tokenFile != "" {
		token, err := os.ReadFile(tokenFile)
		o.client.Token = strings.TrimSpace(string(token))
		return err
	}
	return nil
}

func (o *options) validate(args []string) error {
	switch {
	case len(args) > 0:
		return fmt.Errorf("unexpected argument %q", args[0])
	case o.nodes < 3 || o.nodes > 100:
		return errors.New("--nodes must be from 3 to 100")
	case o.deadlines && !o.http:
		return errors.New("--deadlines needs --http")
	case o.gateways < 0 || o.gateways > 0 && len(o.client.Endpoints) > 0:
		return errors.New("--gateways is a number of them for a local cluster; with --endpoints, name your own there")
	case o.cores < 1:
		return errors.New("--cores must be at least 1")
	case o.ranges < 1 || o.ranges > 10_000:
		return errors.New("--ranges must be from 1 to 10000")
	case o.rate < 1 || o.rate > 1e6:
		return errors.New("--rate must be from 1 to 1000000")
	case o.duration <= 0 || o.round <= 0 || o.patience <= 0:
		return errors.New("--duration, --round and --patience must be positive")
	case o.retention != 0 && o.retention < time.Second:
		return errors.New("--retention must be at least 1s")
	}
	return nil
}
