package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// addressFile lists the nodes' addresses, one a line.
const addressFile = "addresses"

// Saved returns the addresses of the cluster in dir, or none if there is no cluster.
func Saved(dir string) ([]string, error) {
	data, err := os.ReadFile(filepath.Join(dir, addressFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
}

func (c *Cluster) saveAddresses() error {
	return os.WriteFile(filepath.Join(c.options.Dir, addressFile), []byte(strings.Join(c.addresses, "\n")+"\n"), 0o644)
}

// planAddresses takes up the saved addresses and adds to them, checking that all are free.
func (c *Cluster) planAddresses() (err error) {
	if c.options.Dir == "" {
		return errors.New("a cluster needs a folder")
	}
	if err := os.MkdirAll(c.options.Dir, 0o755); err != nil {
		return err
	}
	if c.addresses, err = Saved(c.options.Dir); err != nil {
		return err
	}
	if len(c.addresses) > 0 && c.options.Port != 0 && c.addresses[0] != c.addressOf(0, c.options.Port) {
		return fmt.Errorf("the cluster in %s starts at %s, and cannot move to port %d", c.options.Dir, c.addresses[0], c.options.Port)
	}
	for _, address := range c.addresses {
		// A child that this process was starting as the cluster stopped holds the claims until it has run exec.
		err := c.reserve(address)
		for until := time.Now().Add(2 * time.Second); err != nil && time.Now().Before(until); err = c.reserve(address) {
			time.Sleep(20 * time.Millisecond)
		}
		if err != nil {
			return fmt.Errorf("%w; is the cluster in %s already running?", err, c.options.Dir)
		}
	}
	for err == nil && len(c.addresses) < c.options.Nodes {
		err = c.addAddress()
	}
	return err
}

func (c *Cluster) addAddress() (err error) {
	i := len(c.addresses)
	address := c.addressOf(i, c.options.Port+i)
	if c.options.Port == 0 {
		address, err = c.reserveAny(i)
	} else {
		err = c.reserve(address)
	}
	if err == nil {
		c.addresses = append(c.addresses, address)
	}
	return err
}

// reserveAny reserves a free port on node i's host.
func (c *Cluster) reserveAny(i int) (address string, err error) {
	for range 100 {
		// The kernel's own choice would be among the ports that it gives outgoing connections,
		// one of which could take it while the node is down.
		address = c.addressOf(i, 10000+rand.IntN(22000))
		if err = c.reserve(address); err == nil {
			break
		}
	}
	return address, err
}

func (c *Cluster) addressOf(i, port int) string {
	host := "127.0.0.1"
	if c.options.Host != nil {
		host = c.options.Host(i)
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// reserve checks that an address is free, and keeps other clusters off it until Stop. A node holds
// its port only while it runs, so the claim is the UDP port of the same number.
func (c *Cluster) reserve(address string) error {
	claim, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, claim.Close())
	}
	c.claims = append(c.claims, claim)
	return l.Close()
}

// PortOf returns the port of one of Saved's addresses.
func PortOf(address string) int {
	parsed, _ := netip.ParseAddrPort(address) // a damaged address is reported when a node is given it
	return int(parsed.Port())
}
