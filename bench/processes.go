//go:build linux

package main

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
)

// commands is three processes that the benchmark runs from their command lines.
type commands struct {
	lines   [nodes][]string
	env     []string // beside this process's
	running [nodes]*exec.Cmd
}

func (c *commands) startAll() (err error) {
	for i := range nodes {
		err = errors.Join(err, c.Restart(i))
	}
	return err
}

func (c *commands) Restart(i int) error {
	c.Kill(i)
	cmd := exec.Command(c.lines[i][0], c.lines[i][1:]...)
	cmd.Env = append(os.Environ(), c.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.running[i] = cmd
	return nil
}

func (c *commands) Kill(i int) {
	if cmd := c.running[i]; cmd != nil {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		c.running[i] = nil
	}
}

func (c *commands) Pid(i int) int { return c.running[i].Process.Pid }
func (c *commands) Pause(i int)   { _ = c.running[i].Process.Signal(syscall.SIGSTOP) }
func (c *commands) Resume(i int)  { _ = c.running[i].Process.Signal(syscall.SIGCONT) }

func (c *commands) Stop() {
	for i := range nodes {
		c.Kill(i)
	}
}

func pids(c processes) (all []int) {
	for node := range nodes {
		all = append(all, c.Pid(node))
	}
	return all
}

func freeAddresses(n int) (addresses []string, err error) {
	for range n {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer func() { _ = listener.Close() }() // not before all are chosen, so that they differ
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}
