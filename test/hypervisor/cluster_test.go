//go:build long && linux

package hypervisor

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/ebbkv/ebb/client"
)

var key = []byte("k")

// cluster is two nodes on the host, and a third in a guest.
type cluster struct {
	*guest
	addresses []string
	hosted    []*exec.Cmd
	admin     *client.Client
}

// inGuest is the guest's place among a cluster's addresses.
const inGuest = 2

func startCluster(t *testing.T) *cluster {
	var free []string
	var listeners []net.Listener
	for range 4 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		free, listeners = append(free, l.Addr().String()), append(listeners, l)
	}
	c := &cluster{guest: newGuest(t, free[inGuest], free[3], free[:inGuest]), addresses: free[:3]}
	for _, l := range listeners {
		must(t, l.Close())
	}
	c.boot()
	for i, address := range free[:inGuest] {
		dir := c.path("n" + strconv.Itoa(i))
		c.hosted = append(c.hosted, start(t, dir+".log", c.path("root/ebb"), "node", "--data", dir, "--listen", address, "--join", free[1-i], "--memory", "256MiB"))
	}
	eventually(t, "the guest to boot", func() error { return c.logged("listening") })
	c.admin = c.open(c.addresses...)
	eventually(t, "the cluster to start", func() error { return c.admin.Init(t.Context(), client.InitOptions{}) })
	c.put(c.admin, "first")
	return c
}

func (c *cluster) open(endpoints ...string) *client.Client {
	db, err := client.Open(client.Options{Endpoints: endpoints})
	must(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

func (c *cluster) put(db *client.Client, value string) {
	eventually(c.t, "a write", func() error {
		_, err := db.Put(c.t.Context(), key, []byte(value))
		return err
	})
}

func (c *cluster) signal(i int, s syscall.Signal) { must(c.t, c.hosted[i].Process.Signal(s)) }

// favour drains all nodes but one, so that leadership returns to it whenever it can. It returns that node's id.
func (c *cluster) favour(i int) (id uint32) {
	eventually(c.t, "the others to be drained", func() error {
		nodes, err := c.admin.Nodes(c.t.Context())
		for _, n := range nodes {
			state := client.Draining
			if n.Address == c.addresses[i] {
				id, state = n.ID, client.Active
			}
			err = errors.Join(err, c.admin.SetNodeState(c.t.Context(), n.ID, state))
		}
		return err
	})
	return id
}

func (c *cluster) awaitLeader(id uint32) {
	eventually(c.t, "leadership to move", func() error {
		for r, err := range c.admin.Ranges(c.t.Context(), client.All()) {
			if err != nil {
				return err
			} else if r.Leader != id {
				return fmt.Errorf("node %d leads", r.Leader)
			}
		}
		return nil
	})
}
