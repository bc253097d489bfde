package query_test

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// model is the meaning of the database in disk format 1, whose markers are still read. It is written for clarity: a rewind adds its versions at once,
// and nothing is ever collected. It shares no code with packages mvcc and query.
type model struct {
	versions  map[string][]version // oldest first
	threshold int64
}

type version struct {
	at     int64
	exists bool
	value  []byte
	tag    string
	share  uint32
}

func (m *model) keysIn(spans []*pb.Span) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.versions)), func(k string) bool { return !keys.Has(spans, []byte(k)) })
}

// upTo returns a key's versions at or below ts, newest first, ending with "never written".
func (m *model) upTo(key string, ts int64) []version {
	var list []version
	for _, v := range slices.Backward(m.versions[key]) {
		if v.at <= ts {
			list = append(list, v)
		}
	}
	return append(list, version{})
}

// discardedBy returns how many of the newest versions in list a rewind discards.
func discardedBy(list []version, to int64, onlyTag string) int {
	return slices.IndexFunc(list, func(v version) bool { return v.at <= to || onlyTag != "" && v.tag != onlyTag })
}

func (m *model) rewind(marker *pb.Marker) {
	for _, key := range m.keysIn(marker.Spans) {
		list := m.upTo(key, marker.At)
		if n := discardedBy(list, marker.To, marker.OnlyTag); n > 0 {
			m.versions[key] = append(m.versions[key], version{at: marker.At, exists: list[n].exists, value: list[n].value, tag: pb.RewindTag(marker.Job)})
		}
	}
}

func (m *model) show(v version) *pb.Version {
	if !v.exists && v.at <= m.threshold {
		return &pb.Version{}
	}
	return &pb.Version{At: v.at, Exists: v.exists, Value: v.value, Tag: v.tag}
}

// answer returns what all the pages of a query add up to.
func (m *model) answer(p *pb.Page) *pb.PageResult {
	a := modelAnswer{model: m, PageResult: &pb.PageResult{At: p.At}}
	if p.GetDiff().GetSummary() || p.GetPlan().GetSummary() {
		a.Summary = &pb.Summary{}
	}
	inOrder := m.keysIn(p.Spans)
	if p.GetRows().GetReverse() {
		slices.Reverse(inOrder)
	}
	for _, key := range inOrder {
		switch list := m.upTo(key, p.At); q := p.Query.(type) {
		case *pb.Page_Rows:
			a.row(key, list[0], q.Rows)
		case *pb.Page_History:
			a.history(list, q.History)
		case *pb.Page_Diff:
			a.diff(key, m.upTo(key, q.Diff.From)[0], list[0])
		case *pb.Page_Plan:
			a.plan(key, list, q.Plan)
		case *pb.Page_Activity:
			a.activity(list, q.Activity)
		}
	}
	return a.PageResult
}

type modelAnswer struct {
	*model
	*pb.PageResult
}

func (a modelAnswer) row(key string, v version, q *pb.RowsQuery) {
	if !v.exists {
		return
	}
	a.Count++
	if q.KeysOnly {
		v.value = nil
	}
	if !q.CountOnly {
		a.Rows = rows.Append(a.Rows, []byte(key), v.at, v.tag, v.value)
	}
}

func (a modelAnswer) history(list []version, q *pb.HistoryQuery) {
	for _, v := range list {
		if shown := a.show(v); shown.At != 0 {
			a.Versions = append(a.Versions, shown)
			a.Count++
		}
		if v.at <= max(q.Earliest, a.threshold) {
			return
		}
	}
}

func (a modelAnswer) diff(key string, before, after version) {
	if before.exists != after.exists || !bytes.Equal(before.value, after.value) {
		a.change(&pb.Change{Key: []byte(key), Before: a.show(before), After: a.show(after)}, after)
	}
}

func (a modelAnswer) plan(key string, list []version, q *pb.PlanQuery) {
	change := &pb.Change{Key: []byte(key), Before: a.show(list[0])}
	n := discardedBy(list, q.To, q.OnlyTag)
	if n == 0 {
		for i, v := range list {
			if v.at > q.To && v.tag == q.OnlyTag {
				change.Conflict, change.After, change.Undamaged = true, a.show(list[i+1]), a.show(list[i+1])
			}
		}
		if change.Conflict {
			a.change(change, list[0])
		}
		return
	}
	if q.ConflictsOnly {
		return
	}
	change.After, change.Rewound = a.show(list[n]), true
	change.Unchanged = list[0].exists == list[n].exists && bytes.Equal(list[0].value, list[n].value)
	for _, v := range list[:n] {
		if a.Summary != nil {
			tags := []*pb.TagSummary{{Tag: v.tag, Discarded: 1, FirstWrite: v.at, LastWrite: v.at}}
			rows.AddSummary(a.Summary, &pb.Summary{Tags: tags})
		} else if q.Discarded {
			change.Discarded = append(change.Discarded, a.show(v))
		}
	}
	a.change(change, list[0])
}

func (a modelAnswer) change(c *pb.Change, newest version) {
	a.Count++
	if a.Summary == nil {
		a.Changes = append(a.Changes, c)
		return
	}
	t := &pb.TagSummary{Tag: newest.tag, FirstWrite: newest.at, LastWrite: newest.at}
	switch {
	case c.Conflict:
		t.Conflicts = 1
	case c.Unchanged:
		t.Unchanged = 1
		rows.AddSummary(a.Summary, &pb.Summary{Tags: []*pb.TagSummary{t}})
		return
	case c.Before.Exists && !c.After.Exists:
		t.Deleted = 1
	case !c.Before.Exists && c.After.Exists:
		t.Created = 1
	default:
		t.Changed = 1
	}
	for _, v := range []*pb.Version{c.Before, c.After, c.Undamaged} {
		if v != nil {
			v.Value = v.Value[:min(len(v.Value), 1024)]
		}
	}
	rows.AddSummary(a.Summary, &pb.Summary{Tags: []*pb.TagSummary{t}, Samples: []*pb.Change{c}})
}

func (a modelAnswer) activity(list []version, q *pb.ActivityQuery) {
	for _, v := range list {
		if v.at <= q.From {
			return
		}
		var index int64
		for v.at > q.From+(index+1)*q.Width {
			index++
		}
		a.Count++
		a.Buckets = addBuckets(a.Buckets, &pb.Bucket{Index: uint32(index), Tag: v.tag, Writes: 1, FirstWrite: v.at, LastWrite: v.at})
	}
}

// addBuckets keeps a list in order of time and tag.
func addBuckets(list []*pb.Bucket, more ...*pb.Bucket) []*pb.Bucket {
	for _, b := range more {
		i, found := slices.BinarySearchFunc(list, b, func(x, y *pb.Bucket) int { return cmp.Or(cmp.Compare(x.Index, y.Index), cmp.Compare(x.Tag, y.Tag)) })
		if !found {
			list = slices.Insert(list, i, &pb.Bucket{Index: b.Index, Tag: b.Tag, FirstWrite: b.FirstWrite})
		}
		list[i].Writes, list[i].FirstWrite, list[i].LastWrite = list[i].Writes+b.Writes, min(list[i].FirstWrite, b.FirstWrite), max(list[i].LastWrite, b.LastWrite)
	}
	return list
}
