package rows

import "github.com/ebbkv/ebb/internal/base/pb"

// Totals reports whether a query's pages are added up, and hold no list of items.
func Totals(q *pb.Page) bool {
	return AggregateOf(q) != nil || q.GetVersions().GetCheck().AddsUp() ||
		q.GetDiff().GetSummary() || q.GetPlan().GetSummary() || q.GetActivity() != nil || q.GetChosen() != nil || q.GetVacant() != nil && q.Limit == 0
}

// Sum adds up such pages, in time that follows their size however many tags they have. It does not modify them.
type Sum struct {
	count, unattributed uint64
	firstWrite          int64
	occupied            [][]byte
	switchesSpanDelete  bool
	spanDeleters        []uint64
	chart               Chart
	groups              Groups
	unjudged            *pb.Unjudged
	findings            Findings
	// Each of summaries has under half the tags of the one before, so that no tag is merged more than a few times.
	summaries []*pb.Summary
	bytes     int
}

// Add adds a page.
func (s *Sum) Add(page *pb.PageResult) {
	s.count, s.firstWrite, s.occupied = s.count+page.Count, Earlier(s.firstWrite, page.FirstWrite), append(s.occupied, page.Occupied...)
	s.unattributed += page.Unattributed
	s.switchesSpanDelete = s.switchesSpanDelete || page.SwitchesSpanDelete
	s.spanDeleters, s.bytes = append(s.spanDeleters, page.SpanDeleters...), s.bytes+8*len(page.SpanDeleters)
	for _, key := range page.Occupied {
		s.bytes += len(key)
	}
	for _, b := range page.Buckets {
		AddWrites(&s.chart, b.Index, b.Tag, b.User, b.Writes, b.FirstWrite, b.LastWrite)
	}
	s.groups.AddTotals(page.Groups)
	s.findings.Add(page.Findings)
	s.unjudged = AddUnjudged(s.unjudged, page.Unjudged)
	s.AddSummary(page.Summary)
}

// TooManyGroups reports whether the query must end with ErrTooManyGroups.
func (s *Sum) TooManyGroups() bool { return s.groups.Len() > MaxGroups }

// AddSummary adds a summary, which may be nil.
func (s *Sum) AddSummary(summary *pb.Summary) {
	if summary == nil {
		return
	}
	for n := len(s.summaries); n > 0 && len(s.summaries[n-1].Tags) <= 2*len(summary.Tags); n-- {
		summary, s.summaries = sumOf(s.summaries[n-1], summary), s.summaries[:n-1]
	}
	s.summaries = append(s.summaries, summary)
}

func sumOf(summaries ...*pb.Summary) *pb.Summary {
	sum := new(pb.Summary)
	for i := range summaries {
		AddSummary(sum, summaries[len(summaries)-1-i]) // the shortest first
	}
	return sum
}

// Summary returns the sum of the summaries.
func (s *Sum) Summary() *pb.Summary { return sumOf(s.summaries...) }

// Page returns the sum of the pages.
func (s *Sum) Page() *pb.PageResult {
	page := &pb.PageResult{Count: s.count, Unattributed: s.unattributed, FirstWrite: s.firstWrite, Occupied: s.occupied, Buckets: s.chart.Buckets}
	page.Groups, page.Unjudged, page.SwitchesSpanDelete, page.SpanDeleters = s.groups.Totals(), s.unjudged, s.switchesSpanDelete, s.spanDeleters
	if page.Findings = s.findings.Message(); len(s.summaries) > 0 {
		page.Summary = s.Summary()
	}
	return page
}

// Bytes returns about how much memory the sum takes.
func (s *Sum) Bytes() int {
	const tagBytes = 160
	bytes := s.bytes + s.chart.Bytes + s.groups.Bytes + s.findings.Bytes()
	for _, summary := range s.summaries {
		bytes += tagBytes * len(summary.Tags)
	}
	return bytes
}

// Chart counts writes by time, tag and user.
type Chart struct {
	// Buckets are in the order in which they were first added to, and Bytes is about their size in a page.
	Buckets []*pb.Bucket
	Bytes   int
	byID    map[bucketID]*pb.Bucket
	last    *pb.Bucket // the one last added to
}

type bucketID struct {
	index     uint32
	tag, user string
}

// AddWrites counts some writes, made from first to last, in a bucket of a chart.
func AddWrites[T string | []byte](c *Chart, index uint32, tag, user T, writes uint64, first, last int64) {
	const bucketBytes = 32
	b := c.last
	if b == nil || b.Index != index || b.Tag != string(tag) || b.User != string(user) {
		if b = c.byID[bucketID{index, string(tag), string(user)}]; b == nil {
			if c.byID == nil {
				c.byID = map[bucketID]*pb.Bucket{}
			}
			b = &pb.Bucket{Index: index, Tag: string(tag), User: string(user)}
			c.byID[bucketID{index, b.Tag, b.User}], c.Buckets, c.Bytes = b, append(c.Buckets, b), c.Bytes+bucketBytes+len(tag)+len(user)
		}
	}
	c.last, b.Writes, b.FirstWrite, b.LastWrite = b, b.Writes+writes, Earlier(b.FirstWrite, first), max(b.LastWrite, last)
}
