package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// What supervisors, schedulers and provisioning scripts do in the course of a day.

func (l *lane) roll(nodes []int) error {
	for _, i := range nodes {
		if err := l.terminate([]int{i}); err != nil {
			return err
		}
	}
	return nil
}

// killMidStop is a grace period that runs out.
func (l *lane) killMidStop(nodes []int) error {
	var stopping sync.WaitGroup
	stopping.Go(func() { l.cluster.Terminate(nodes[0]) })
	time.Sleep(l.upTo(600 * time.Millisecond))
	l.cluster.Kill(nodes[0])
	stopping.Wait()
	return l.cluster.Revive(nodes...)
}

// crashLoop kills a node several times while it starts.
func (l *lane) crashLoop(nodes []int) error {
	for range 5 {
		var starting sync.WaitGroup
		starting.Go(func() { _ = l.cluster.Restart(nodes[0]) }) // which fails if the kill comes first
		time.Sleep(20*time.Millisecond + l.upTo(200*time.Millisecond))
		l.cluster.Kill(nodes[0])
		starting.Wait()
	}
	return l.cluster.Revive(nodes...)
}

// throttle lets a node run for a small part of the time, as a container's CPU limit does.
func (l *lane) throttle(nodes []int) error {
	for range 10 {
		l.cluster.Pause(nodes[0])
		time.Sleep(50*time.Millisecond + l.upTo(500*time.Millisecond))
		l.cluster.Resume(nodes[0])
		time.Sleep(10*time.Millisecond + l.upTo(40*time.Millisecond))
	}
	return nil
}

// flap cuts a node off again and again, for about as long as a lease.
func (l *lane) flap(nodes []int) error {
	for range 5 {
		mend := l.cluster.Isolate(nodes[0], false)
		time.Sleep(300*time.Millisecond + l.upTo(600*time.Millisecond))
		mend()
		time.Sleep(l.upTo(300 * time.Millisecond))
	}
	return nil
}

// runBeside runs one more process on a folder, at an address of its own, until it exits or for so long.
func (c *Cluster) runBeside(node int, dir string, limit time.Duration) (exited bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, port, _ := net.SplitHostPort(c.Endpoints()[node]) // which this cluster has reserved
	args := []string{"node", "--" + devcluster.LifelineFlag, "--data", dir, "--listen", net.JoinHostPort("127.0.0.9", port), "--join", strings.Join(c.Endpoints(), ",")}
	cmd := exec.CommandContext(ctx, c.binary, slices.Concat(args, c.nodeArgs(node))...)
	log, err := os.OpenFile(c.LogFile(node)+".beside", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return false, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if _, err := cmd.StdinPipe(); err != nil {
		return false, err
	}
	if err := cmd.Start(); err != nil {
		return false, err
	}
	_ = cmd.Wait() // how it ends is in the log
	return ctx.Err() == nil, nil
}

// startTwice starts a second process on a running node's folder, which must give up.
func (l *lane) startTwice(nodes []int) error {
	exited, err := l.cluster.runBeside(nodes[0], l.cluster.DataDir(nodes[0]), 20*time.Second)
	if err == nil && !exited {
		err = errors.New("a second process runs on the folder")
	}
	return err
}

// clone snapshots a running node's disk, and for some seconds runs the copy too. What only the copy was told
// is then gone, so the original has an old disk. It may stop by itself meanwhile.
func (l *lane) clone(nodes []int) error {
	c, node := l.cluster, nodes[0]
	var gaveWay bool
	err := c.move(func() error {
		c.restored = c.DataDir(node)
		dir := c.restored + ".clone"
		c.Pause(node)
		time.Sleep(100 * time.Millisecond) // for calls that are in the kernel
		err := os.CopyFS(dir, os.DirFS(c.restored))
		if c.Resume(node); err == nil {
			gaveWay, err = c.runBeside(node, dir, 3*time.Second+l.upTo(4*time.Second))
		}
		return errors.Join(err, os.RemoveAll(dir))
	})
	var grace time.Duration
	if !gaveWay {
		grace = 5 * time.Second // the original may have heard the copy's last answer, and records that before it exits
	}
	if c.awaitExit(node, namesTheCopy, grace) {
		// The operator goes back to the original, as its message says.
		err = errors.Join(err, os.Remove(filepath.Join(c.DataDir(node), "refused")), c.Restart(node))
	}
	return err
}

// initAgain is a provisioning script that runs `ebb init` at a node that it finds empty. There must be no second cluster.
func (c *Cluster) initAgain(node int) error {
	options := c.login
	options.Endpoints, options.Timeout = c.Endpoints()[node:node+1], time.Second
	script, err := client.Open(options)
	if err != nil {
		return err
	}
	defer script.Close()
	if script.Init(context.Background(), client.InitOptions{}) == nil {
		return fmt.Errorf("process %d has started a second cluster", node)
	}
	return nil
}
