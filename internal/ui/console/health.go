package console

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Whatever the size of the cluster, what is wrong comes first and the page fits a few screens.
const (
	shownProblems = 3 // of each kind, until it is opened
	shownZones    = 12
	shownNodes    = 15
)

type health struct {
	client.Status
	From     *moment
	Kinds    []problemKind
	Total    view.Totals
	Lag      string
	Members  int
	Zones    []zone
	AllZones int
	Listed   []nodeRow
	Matching int
	Search   string
	Picks    link
	Broken   []alternative
}

type problemKind struct {
	Kind        string
	First, Rest []client.Problem
}

type zone struct {
	Name  string
	Nodes []nodeRow
	view.Totals
}

type nodeRow struct {
	client.NodeStatus
	// Trouble is 0 for a node that needs no attention.
	Trouble      int
	Class, Words string
	Link         link
}

func (v *visit) health() error {
	return v.section("status", "Asking the cluster", func() (any, error) {
		status, err := v.db.Status(v.ctx)
		if err != nil {
			return nil, err
		}
		h := healthOf(status, strings.TrimSpace(v.Param("node")))
		h.From, h.Picks = v.moment(status.Earliest), v.Carry("")
		for _, c := range view.BrokenChecks(v.ctx, v.db, status) {
			h.Broken = append(h.Broken, alternative{text.Value(c.Name) + ": " + view.Broken(c, v.show), v.Link("checks").With("name", text.Value(c.Name))})
		}
		return h, nil
	})
}

func healthOf(s client.Status, search string) *health {
	s.Nodes = slices.DeleteFunc(s.Nodes, func(n client.NodeStatus) bool { return view.Gone(n.Node) })
	h := &health{Status: s, Total: view.TotalOf(s.Nodes), Members: len(s.Nodes), Kinds: groupProblems(s.Problems), Search: search}
	h.Lag = view.Lag(h.Total.Laggard)
	named := map[uint32]bool{}
	for _, p := range s.Problems {
		named[p.Node] = true
	}
	var rows []nodeRow
	for _, n := range s.Nodes {
		rows = append(rows, nodeRowOf(n, named[n.ID]))
	}
	h.Zones = groupZones(rows)
	h.AllZones, h.Zones = len(h.Zones), h.Zones[:min(len(h.Zones), shownZones)]
	h.Listed = findNodes(rows, search)
	if h.Matching = len(h.Listed); h.Matching > shownNodes {
		slices.SortStableFunc(h.Listed, func(a, b nodeRow) int { return cmp.Or(b.Trouble-a.Trouble, b.Load-a.Load) })
		h.Listed = h.Listed[:shownNodes]
	}
	return h
}

func nodeRowOf(n client.NodeStatus, hasProblem bool) nodeRow {
	row := nodeRow{NodeStatus: n, Class: "good", Words: "up", Link: link{path: "health"}.With("node", strconv.Itoa(int(n.ID)))}
	switch {
	case !n.Live:
		row.Trouble, row.Class, row.Words = 3, "bad", "down"
	case hasProblem || len(n.Problems) > 0:
		row.Trouble, row.Class, row.Words = 2, "warn", "has a problem"
	case n.Stopping:
		row.Trouble, row.Class, row.Words = 1, "warn", "stopping"
	}
	if n.State != client.Active {
		row.Trouble, row.Words = max(row.Trouble, 1), row.Words+", "+n.State.String()
	}
	return row
}

// findNodes returns the node with an id, or else those with a zone or part of an address.
func findNodes(rows []nodeRow, search string) []nodeRow {
	id, err := strconv.Atoi(search)
	if i := slices.IndexFunc(rows, func(n nodeRow) bool { return err == nil && int(n.ID) == id }); i >= 0 {
		return rows[i : i+1]
	}
	return slices.DeleteFunc(slices.Clone(rows), func(n nodeRow) bool { return n.Zone != search && !strings.Contains(n.Address, search) })
}

// groupProblems keeps the order given, which is worst first.
func groupProblems(problems []client.Problem) []problemKind {
	var kinds []problemKind
	for _, p := range problems {
		i := slices.IndexFunc(kinds, func(k problemKind) bool { return k.Kind == p.Kind })
		if i < 0 {
			i, kinds = len(kinds), append(kinds, problemKind{Kind: p.Kind})
		}
		if k := &kinds[i]; len(k.First) < shownProblems {
			k.First = append(k.First, p)
		} else {
			k.Rest = append(k.Rest, p)
		}
	}
	return kinds
}

// groupZones puts the zones with the most nodes down first.
func groupZones(rows []nodeRow) []zone {
	byName := map[string][]nodeRow{}
	for _, n := range rows {
		byName[n.Zone] = append(byName[n.Zone], n)
	}
	var zones []zone
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		var nodes []client.NodeStatus
		for _, n := range byName[name] {
			nodes = append(nodes, n.NodeStatus)
		}
		zones = append(zones, zone{name, byName[name], view.TotalOf(nodes)})
	}
	slices.SortStableFunc(zones, func(a, b zone) int { return (len(b.Nodes) - b.Live) - (len(a.Nodes) - a.Live) })
	return zones
}
