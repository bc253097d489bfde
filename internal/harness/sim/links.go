package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
)

// linkPatience is how long anything may take while one link is cut.
const linkPatience = 8 * time.Second

// loneCutLink cuts one link between nodes under traffic, both ways or one, and demands that everything goes on.
func (c *cluster) loneCutLink() {
	w := c.world
	clients := c.traffic(w.Now() + 3*time.Second)
	c.driver.Sleep(w.Between(0, time.Second))
	m := c.victim()
	ends := [][]string{{m.address}, some(w, c.others(m), 1)}
	kind, cut := "both ways", c.separate
	if w.OneIn(2) {
		kind, cut = "one way", c.cut
	}
	if w.OneIn(2) {
		slices.Reverse(ends)
	}
	c.counts["fault lone cut link, "+kind]++
	c.logf("sim", "fault: the link from %s to %s is cut %s", ends[0], ends[1], kind)
	mend := cut(ends[0], ends[1])
	clients.Wait()
	c.eventually("freezes to be released", c.admin.thaw)
	c.demandEverything(c.newActor())
	mend()

	// The client's own links are cut too, to all nodes but one.
	a := c.newActor()
	mend = c.separate([]string{a.address}, c.others(pick(w, c.machines...)))
	c.demandEverything(a)
	mend()
}

// demandEverything fails the run unless a client can soon do each kind of work, on every range.
func (c *cluster) demandEverything(a *actor) {
	demand := func(what string, try func() error) { c.within(linkPatience, what+" across a cut link", try) }
	demand("a transaction", a.writeEverywhere)
	demand("a current scan", func() error { return a.scan(0, 0).Err })
	for _, key := range keySpace {
		demand("a transaction from each range", func() error { return a.put("", slices.Compact([]string{key, "\xff"})...).Err })
	}
	demand("an export", func() error {
		at := a.now()
		if at == 0 {
			return errors.New("the time is not known")
		}
		c.driver.Sleep(600 * time.Millisecond) // so that followers are asked too
		return a.scan(at, 0).Err
	})
	demand("a rewind", func() error { return a.rewindAll(1000) })
	demand("every node's report", func() error {
		ctx, cancel := a.context()
		defer cancel()
		status, err := a.client.Status(ctx)
		if err == nil && (status.Unavailable > 0 || slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return !n.Live })) {
			err = fmt.Errorf("%+v", status.Problems)
		}
		return err
	})
}
