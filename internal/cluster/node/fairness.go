package node

import (
	"runtime"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/fair"
)

func init() {
	register(service{open: (*member).openQueues, run: func(m *member) { m.queues.Run(m.ctx) }})
}

func (m *member) openQueues() error {
	cores := runtime.GOMAXPROCS(0)
	if m.node.cfg.Simulated {
		cores = 1
	}
	m.queues = fair.New(fair.Config{
		Runtime: m.rt, Logger: m.log, Serve: m.serveQueued, Delay: m.store.Delay, Rate: m.rateOf, Cores: cores,
		Room: max(int(m.node.cfg.Memory/128), 1<<20), // an eighth of the memory for all small requests
	})
	return nil
}

func (m *member) serveQueued(req *pb.Request, reply func(*pb.Response)) {
	m.node.dispatch(m, req, reply)
}

func (m *member) rateOf(name string) uint32 {
	users := m.known.Load().Users
	if i := slices.IndexFunc(users, func(u *pb.User) bool { return u.Name == name }); i >= 0 {
		return users[i].Rate
	}
	return 0
}
