// Package server runs a node or a gateway as a process: its folder, its memory, and the one port that serves every protocol.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/node"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/storage/blocking"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/slowdisk"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// Config is the flags of `ebb node`.
type Config struct {
	Dir       string
	RunDir    string // a folder in memory for the run record; the default is runrecord.DefaultDir
	Listen    string
	Advertise string // the default is the address listened on
	Join      []string
	Zone      string
	Certs     string        // a node's folder from auth.Issue; without it there is no TLS and no login
	Insecure  bool          // allows listening beyond loopback without Certs
	Memory    int64         // for the whole process; the default is DefaultMemory
	Backups   object.Opener // opens the places under --backup-root; without it there are none
	Tuning    mvcc.Tuning
	// ThinSlices is as in rewind.Config.
	ThinSlices bool
	Version    string
	Logger     *slog.Logger
	// Fatal is told of a failure, such as a disk's, after which the node must do nothing more. It should end the process.
	Fatal func(error)
}

// Server is a running node.
type Server struct {
	logger *slog.Logger
	folder *os.File // locked
	poller *socket.Poller
	pool   *transport.Pool
	node   *node.Node
	front  *front
	// closeRecord must follow the close of the node.
	closeRecord func() error
	// unwatch stops watching the machine's generation id.
	unwatch func()
	// unshare stops lending the block cache's memory to the heap.
	unshare func()
}

// Start starts a node. It also sets the process's memory limit, so a process should start only one.
// A mistake in the configuration is an INVALID error. What may pass, such as a name that does not resolve, is not.
func Start(config Config) (_ *Server, err error) {
	config.Memory = cmp.Or(config.Memory, DefaultMemory)
	address, err := config.check()
	if err != nil {
		return nil, err
	}
	config.Memory = fitMemory(config.Memory, os.DirFS("/"), config.Logger)
	peers := transport.Config{Node: true, LargePackets: requestMemory(config.Memory) / 2}
	if !address.IP.IsUnspecified() {
		peers.Source = address.IP
	}
	var certs *auth.Certs
	var certExpires func() time.Time
	if config.Certs != "" {
		if certs, err = auth.LoadCerts(config.Certs); err != nil {
			return nil, fmt.Errorf("--certs: %w", err) // the folder may not be mounted yet, or the wall clock not set
		}
		peers.TLS, peers.Roots, certExpires = certs.ClientTLS(), certs.Roots, certs.Expires
	}
	s := &Server{logger: config.Logger}
	if s.folder, err = lockFolder(config.Dir); err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, errors.Join(err, s.folder.Close())
	}
	if s.poller, err = socket.NewPoller(runtime.GOMAXPROCS(0)); err != nil {
		return nil, errors.Join(err, listener.Close(), s.folder.Close())
	}
	record, closeRecord, err := openRunRecord(config)
	if s.closeRecord = closeRecord; err != nil {
		s.poller.Close()
		return nil, errors.Join(err, listener.Close(), s.folder.Close())
	}
	peers.Poller = s.poller
	s.pool = transport.NewPool(peers)
	heap, _ := heapLimit(config.Memory)
	limitHeap(heap)
	speedUpCode(config.Memory)
	advertise := cmp.Or(config.Advertise, listener.Addr().String())
	requests := transport.NewMemory(requestMemory(config.Memory))
	cpu := new(cpuMeter)
	s.node, err = node.Start(node.Config{
		Runtime: sched.Real, FS: slowdisk.New(blocking.FS, config.Tuning.WriteRate), Dir: config.Dir, Tuning: config.Tuning, RunRecord: record, Logger: config.Logger,
		Address: advertise, Listens: acceptsAt(listener), Machine: machineAddresses(listener), Zone: config.Zone, Version: config.Version, Join: config.Join, Memory: config.Memory, Answers: requests, Backups: config.Backups,
		Network: s.pool, SendPacket: s.pool.SendPacket, NoteVersion: s.pool.SetClusterVersion, Loop: s.poller, Usage: usage, Withheld: cpu.withheld, Cores: cpu.cores, CertExpires: certExpires, Fatal: config.Fatal, ThinSlices: config.ThinSlices,
	})
	if err != nil {
		s.pool.Close()
		s.poller.Close()
		return nil, errors.Join(err, closeRecord(), listener.Close(), s.folder.Close())
	}
	s.unwatch = watchGeneration(s.logger, s.node.Reverted)
	s.unshare = shareMemory(config.Memory, s.node.LendCache)
	s.front = openFront(listener, frontConfig{
		node: s.node, peers: s.pool, poller: s.poller, address: advertise, certs: certs, memory: requestMemory(config.Memory),
		requests: requests, loopback: address.IP.IsLoopback(), version: config.Version, logger: config.Logger,
	})
	s.logger.Info("listening", "address", listener.Addr().String(), "advertise", advertise, "tls", certs != nil, "version", config.Version)
	if certs == nil && !address.IP.IsLoopback() {
		s.logger.Warn("running without TLS or logins: anyone who can reach this port can read, change and rewind everything")
	}
	return s, nil
}

// check returns the address to listen on.
func (c Config) check() (*net.TCPAddr, error) {
	address, err := checkPort(c.Listen, c.Certs, c.Insecure, append([]string{cmp.Or(c.Advertise, c.Listen)}, c.Join...))
	advertised, _, _ := net.SplitHostPort(cmp.Or(c.Advertise, c.Listen))
	switch {
	case err != nil:
		return nil, err
	case c.Dir == "":
		return nil, invalid("a node needs a folder: give --data")
	case advertised == "" || net.ParseIP(advertised).IsUnspecified():
		return nil, invalid("other nodes cannot dial %s: give --advertise with this machine's address", cmp.Or(c.Advertise, c.Listen))
	case c.Memory < MinMemory:
		return nil, invalid("--memory must be at least %d MiB", MinMemory>>20)
	}
	return address, nil
}

func invalid(format string, args ...any) error { return pb.Errorf(pb.Code_INVALID, format, args...) }

// checkPort returns the address to listen on, if that is safe and the others are well formed.
func checkPort(listen, certs string, insecure bool, others []string) (*net.TCPAddr, error) {
	for _, address := range append([]string{listen}, others...) {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return nil, invalid("%q is not an address such as 10.0.0.1:7100", address)
		}
	}
	_, port, _ := net.SplitHostPort(listen)
	if _, err := net.LookupPort("tcp", port); err != nil {
		return nil, invalid("cannot listen on %s: %v", listen, err)
	}
	address, err := net.ResolveTCPAddr("tcp", listen)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %s: %w", listen, err)
	}
	if address.IP == nil {
		address.IP = net.IPv6unspecified
	}
	switch {
	case certs != "" && insecure:
		return nil, invalid("--certs and --insecure contradict each other")
	case certs == "" && !insecure && !address.IP.IsLoopback():
		return nil, invalid("listening on %s, beyond this machine, needs TLS and logins: make them with `ebb certs` and give --certs, "+
			"or give --insecure to let anyone who can reach it do anything", listen)
	}
	return address, nil
}

// lockFolder makes dir and keeps other nodes out of it until the file is closed or the process ends.
func lockFolder(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another ebb process is using it")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot lock the data folder %s: %w", dir, err), folder.Close())
	}
	return folder, nil
}

const (
	drainTimeout = 10 * time.Second
	// lingerFor is how long a drained node goes on answering, so that the requests in progress
	// finish and clients are redirected, not cut off.
	lingerFor = 300 * time.Millisecond
)

// Drain hands the node's leaderships to others, so that closing it interrupts nobody.
func (s *Server) Drain() {
	s.logger.Info("handing over leaderships")
	s.front.draining.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := s.node.Drain(ctx); err != nil {
		s.logger.Warn("not every leadership was handed over", "error", err)
	} else {
		s.logger.Info("handed over every leadership")
	}
	time.Sleep(lingerFor)
}

// Close stops the node.
func (s *Server) Close() error {
	s.unwatch()
	s.unshare()
	s.front.close()
	s.pool.Close()
	err := errors.Join(s.node.Close(), s.closeRecord(), s.folder.Close())
	s.poller.Close()
	s.logger.Info("stopped")
	return err
}
