package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// checkPage is a CheckQuery in progress. It judges rows where they are stored, so only what breaks the rule leaves the node.
type checkPage struct {
	*page
	query *pb.CheckQuery
	rule  compiledRule
	row   expr.Row

	totals rows.Findings
	steps  rows.Steps
	lists  pb.CheckFindings
	// after and before are memory for a version's verdict, and for that of the one beneath. hashed is for hashing.
	after, before verdict
	hashed        []byte
}

type compiledRule struct {
	require *expr.Expr
	terms   []compiledTerm
}

type compiledTerm struct {
	prefix        []byte
	amount, group *expr.Expr
}

// verdict is what a rule makes of one row. A row that is absent passes, and one that is broken has no entries.
type verdict struct {
	broken  bool
	err     error
	entries []entry
}

type entry struct {
	group  []byte
	amount apd.Decimal
}

// CompileCheck refuses a new rule whose expressions are not valid.
func CompileCheck(rule *pb.CheckRule) error {
	_, err := compileRule(rule, expr.Compile)
	return err
}

// CheckNeedsGate reports whether a valid rule must wait for pb.GateExpressions.
func CheckNeedsGate(rule *pb.CheckRule) bool {
	r, _ := compileRule(rule, expr.Compile) // what is not valid is nil
	return r.require.NeedsGate() || slices.ContainsFunc(r.terms, func(t compiledTerm) bool { return t.amount.NeedsGate() || t.group.NeedsGate() })
}

func compileRule(rule *pb.CheckRule, compiler func(string, expr.Scope, expr.Result) (*expr.Expr, error)) (r compiledRule, err error) {
	compile := func(source string, result expr.Result) *expr.Expr {
		compiled, failed := compiler(source, expr.Values, result)
		err = cmp.Or(err, failed)
		return compiled
	}
	r.require = compile(rule.GetRequire(), expr.Condition)
	for _, t := range rule.GetTerms() {
		r.terms = append(r.terms, compiledTerm{t.Prefix, compile(t.Amount, expr.Number), compile(t.Group, expr.Anything)})
	}
	return r, err
}

func (p *page) check(q *pb.CheckQuery) (_ *pb.PageResult, err error) {
	c := &checkPage{page: p, query: q, row: expr.Row{Yield: p.reader.Yield}}
	if c.rule, err = compileRule(q.Rule, expr.CompileAccepted); err != nil {
		return nil, err
	}
	if window := p.request.GetVersions(); window == nil {
		err = p.each(mvcc.Walk{Live: true}, c.judgeRow)
	} else if err = p.reader.Readable(window.From); err == nil {
		err = c.judgeWindow(window)
	}
	if err != nil {
		return nil, err
	}
	found := cmp.Or(c.totals.Message(), new(pb.CheckFindings))
	if found.Rows, found.Steps, found.Excuses = c.lists.Rows, c.steps.Left(), c.lists.Excuses; found.SizeVT() > 0 {
		p.result.Findings = found
	}
	return p.result, nil
}

func (c *checkPage) exhausted() bool {
	return c.size+c.steps.Bytes/4+c.totals.Bytes()/4 >= c.Bytes || c.row.Spent()/exprStepsPerWork > c.Work
}

// judge fills in v. An expression that is too costly for a row leaves it unjudged, since one row must not stop a check for good.
func (c *checkPage) judge(v *verdict, key []byte, s *mvcc.Stored) {
	if v.broken, v.err, v.entries = false, nil, v.entries[:0]; !s.Exists {
		return
	}
	c.row.SetValue(key, s.Value)
	holds, err := c.row.Test(c.rule.require)
	for _, term := range c.rule.terms {
		if err != nil || !bytes.HasPrefix(key, term.prefix) {
			continue
		}
		if n := len(v.entries); n < cap(v.entries) {
			v.entries = v.entries[:n+1]
		} else {
			v.entries = append(v.entries, entry{})
		}
		e := &v.entries[len(v.entries)-1]
		if _, err = c.row.Number(term.amount, &e.amount); err == nil {
			e.group, err = c.row.AppendGroup(e.group[:0], term.group)
		}
	}
	if v.broken, v.err = !holds || err != nil, err; v.broken {
		v.entries = v.entries[:0]
	}
}

func (c *checkPage) judgeRow(at *mvcc.Cursor) bool {
	if c.result.Count > 0 && c.exhausted() {
		return false
	}
	c.result.Count++
	if c.judge(&c.after, at.Key(), at.Load(at.Newest())); c.after.broken {
		c.totals.Broken++
	}
	for i := range c.after.entries {
		c.addStep(&change{}, &c.after.entries[i])
	}
	return true
}

// change is who made a version.
type change struct {
	pb.CommitKey
	tag, user string
	// named says that it is a transaction with an id.
	named bool
}

func (ch *change) asBreak() *pb.Break {
	b := &pb.Break{At: ch.At, Client: ch.Client, Sequence: ch.Sequence, Tag: ch.tag, User: ch.user}
	if ch.named {
		b.Transaction = chain.TxnOf(ch.At, ch.Client, ch.Sequence)
	}
	return b
}

// judgeWindow first tries to do without the versions beneath the changes, which may lie deep on the disk. A row that passes needs none.
func (c *checkPage) judgeWindow(window *pb.VersionsQuery) error {
	changes := versionsPage{page: c.page, query: &pb.VersionsQuery{From: window.From, Filter: window.Filter}}
	if len(c.rule.terms) == 0 {
		if err := c.each(changes.walk(), func(at *mvcc.Cursor) bool { return c.passes(at, window.From) }); err != nil || !c.after.broken {
			return err
		}
		c.result.Count, c.row = 0, expr.Row{Yield: c.reader.Yield}
	}
	changes.query.Previous = true
	return c.each(changes.walk(), func(at *mvcc.Cursor) bool { return c.judgeChanges(at, window) })
}

// passes reports whether all of the present key's versions after a timestamp pass, unless the page is full.
func (c *checkPage) passes(at *mvcc.Cursor, after int64) bool {
	if c.result.Count > 0 && c.exhausted() {
		return false
	}
	count := c.result.Count
	for v := at.Newest(); v.At > after && !c.after.broken; v = at.Before(v) {
		c.result.Count++
		c.judge(&c.after, at.Key(), at.Load(v))
		at.Spent()
	}
	if c.result.Count == count {
		at.Miss()
	}
	return !c.after.broken
}

// judgeChanges judges all of the present key's versions in a window. Whoever asks keeps the window short enough.
func (c *checkPage) judgeChanges(at *mvcc.Cursor, window *pb.VersionsQuery) bool {
	if c.result.Count > 0 && c.exhausted() {
		return false
	}
	key, count, judged := at.Key(), c.result.Count, false // judged says that c.after is about v already
	for v := at.Newest(); v.At > window.From; at.Spent() {
		s := at.Load(v)
		ch := change{pb.CommitKeyOf(v.At, s.Tag, s.Client, s.Sequence), s.Tag, s.User, !s.Alone && s.RewoundTo == 0}
		switch {
		case window.Filter != nil && (s.RewoundTo != 0 || !window.Filter.Matches(s.Tag, s.User, v.At)):
			v, judged = at.Before(v), false
			continue
		case c.query.OnlyCommits:
			c.list(&c.lists.Excuses, &pb.Break{At: ch.At, Client: ch.Client, Sequence: ch.Sequence})
			v = at.Before(v)
		default:
			v, judged = c.judgeChange(at, key, &ch, v, s, judged)
		}
		c.result.Count++
	}
	if c.result.Count == count {
		at.Miss()
	}
	return true
}

// judgeChange judges one version, whose value is s. It returns the one beneath, and whether c.after is now about that.
func (c *checkPage) judgeChange(at *mvcc.Cursor, key []byte, ch *change, v mvcc.Version, s *mvcc.Stored, judged bool) (mvcc.Version, bool) {
	if !judged || c.after.err != nil && c.query.ListRows {
		c.judge(&c.after, key, s)
	}
	reason := ""
	if c.after.err != nil && c.query.ListRows {
		reason = c.row.Explain(c.after.err)
	}
	if v = at.Before(v); !c.after.broken && len(c.rule.terms) == 0 {
		return v, false
	}
	if v.At == 0 {
		c.judge(&c.before, key, new(mvcc.Stored))
	} else {
		c.judge(&c.before, key, at.Load(v))
	}
	switch {
	case c.before.broken: // whoever writes a row that was broken already is not to blame for the row
		for i := range c.after.entries {
			if len(c.query.ListBuckets) > 0 {
				c.list(&c.lists.Excuses, &pb.Break{At: ch.At, Client: ch.Client, Sequence: ch.Sequence, Group: string(c.after.entries[i].group)})
			}
		}
	case c.after.broken && c.query.ListRows:
		b := ch.asBreak()
		b.Key, b.Reason = bytes.Clone(key), reason
		c.list(&c.lists.Rows, b)
	case c.after.broken:
		c.totals.AddTally(&pb.CheckTally{Tag: ch.tag, User: ch.user, Breaks: 1, First: ch.At, Last: ch.At, FirstTransaction: ch.asBreak().Transaction})
	}
	for i := range c.after.entries {
		c.addStep(ch, &c.after.entries[i])
	}
	for i := range c.before.entries {
		e := &c.before.entries[i]
		e.amount.Negative = !e.amount.Negative
		c.addStep(ch, e)
		e.amount.Negative = !e.amount.Negative
	}
	c.after, c.before = c.before, c.after
	return v, true
}

func (c *checkPage) list(to *[]*pb.Break, b *pb.Break) {
	*to, c.size = append(*to, b), c.size+itemBytes+b.SizeVT()
}

func (c *checkPage) addStep(ch *change, e *entry) {
	q := c.query
	c.hashed = append(binary.LittleEndian.AppendUint64(c.hashed[:0], q.Seed), e.group...)
	group := xxhash.Sum64(c.hashed)
	bucket := uint32(group & (1<<q.BucketBits - 1))
	if len(q.ListBuckets) == 0 {
		c.hashed = c.hashed[:0]
		for _, part := range [...]uint64{group, uint64(ch.At), ch.Client, ch.Sequence} {
			c.hashed = binary.LittleEndian.AppendUint64(c.hashed, part)
		}
		c.totals.AddStep(bucket, xxhash.Sum64(c.hashed), &e.amount)
	} else if q.ListBuckets[bucket/8]&(1<<(bucket%8)) != 0 {
		b := ch.asBreak()
		b.Group = string(e.group)
		c.steps.Add(b, &e.amount)
	}
}
