package keys

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The limits that users are promised. Sizes are in bytes.
const (
	MaxKey   = 4 << 10
	MaxValue = 4 << 20
	MaxTag   = 64
	// MaxTxnOps bounds a transaction's writes and reads, its conditions, and the keys of one get.
	MaxTxnOps = 10_000
	// MaxTxnBytes bounds the sum of a transaction's keys and values.
	MaxTxnBytes = 16 << 20
	// MaxRewindSpans bounds the spans of a rewind, and so of every read that can preview one.
	MaxRewindSpans   = 100_000
	MaxCurrentRanges = 256
	MaxReason        = 4 << 10
	MaxPinName       = 256
	// MaxBuckets bounds the length of an activity chart.
	MaxBuckets = 100_000
)

// maxToken bounds the token that makes starting a rewind idempotent.
const maxToken = 64

func invalid(format string, args ...any) error { return pb.Errorf(pb.Code_INVALID, format, args...) }

// within refuses a size or a count above its limit.
func within(what string, n int, unit string, limit int) error {
	if n > limit {
		return pb.Errorf(pb.Code_LIMIT, "%s has %d %s; the limit is %d", what, n, unit, limit)
	}
	return nil
}

// CheckKey refuses a key that is empty or too long.
func CheckKey(key []byte) error {
	if len(key) == 0 {
		return invalid("the key is empty")
	}
	return within("the key", len(key), "bytes", MaxKey)
}

// CheckBound refuses a position among the keys that is longer than the one after the longest key.
func CheckBound(key []byte) error { return within("the key", len(key), "bytes", MaxKey+1) }

func checkText(what, text string, limit int) error {
	if !utf8.ValidString(text) {
		return invalid("%s is not valid UTF-8", what)
	}
	return within(what, len(text), "bytes", limit)
}

// checkTime allows 0, which stands for "current" or "never".
func checkTime(at int64) error {
	if at < 0 {
		return invalid("the timestamp %d is negative", at)
	}
	return nil
}

// checkPast checks the time that a query looks back to from at.
func checkPast(past, at int64) error {
	if past <= 0 {
		return invalid("the time to go back to must be a positive timestamp, not %d", past)
	}
	if at > 0 && past > at {
		return invalid("the time to go back to, %d, is after the time to read at, %d", past, at)
	}
	return nil
}

func checkSpan(start, end []byte) error {
	// A bound may be one byte longer than a key, to name the key that follows the longest.
	if n := max(len(start), len(end)); n > MaxKey+1 {
		return within("a span's key", n, "bytes", MaxKey)
	}
	if !Below(start, end) {
		return invalid("the span %q..%q is empty: its end must come after its start", start, end)
	}
	return nil
}

// CheckSpans refuses a request's spans unless they are a set, within the limits.
func CheckSpans(spans []*pb.Span) error {
	if len(spans) == 0 {
		return invalid("no spans are given")
	}
	if err := within("the request", len(spans), "spans", MaxRewindSpans); err != nil {
		return err
	}
	for _, s := range spans {
		if err := checkSpan(s.GetStart(), s.GetEnd()); err != nil {
			return err
		}
	}
	if !IsSet(spans) {
		return invalid("spans must be sorted and must not overlap")
	}
	return nil
}

// CheckRead is CheckGet for a get whose keys are not yet in order.
func CheckRead(keys [][]byte, at int64) error {
	if len(keys) == 0 {
		return invalid("no keys are given")
	}
	for _, key := range keys {
		if err := CheckKey(key); err != nil {
			return err
		}
	}
	return cmp.Or(within("the get", len(keys), "keys", MaxTxnOps), checkTime(at))
}

// CheckGet refuses a get that is malformed or past a limit.
func CheckGet(g *pb.Get) error {
	if (g.GetClaim() != nil || g.GetCountClaims()) && g.At != 0 {
		return invalid("only a current read can claim keys")
	}
	for i := 1; i < len(g.GetKeys()); i++ {
		if bytes.Compare(g.Keys[i-1], g.Keys[i]) >= 0 {
			return invalid("keys must be sorted and distinct")
		}
	}
	return CheckRead(g.GetKeys(), g.GetAt())
}

// CheckTag refuses a tag that a client may not write with.
func CheckTag(tag string) error {
	if pb.FixOfTag(tag) != 0 {
		return invalid("the tags %q, %q and so on are reserved for fixes", pb.FixTag(1), pb.FixTag(2))
	} else if strings.HasPrefix(tag, pb.RewindTagPrefix) {
		return invalid("tags that start with %q are reserved for rewinds", pb.RewindTagPrefix)
	}
	return checkText("the tag", tag, MaxTag)
}

// CheckTxn refuses a transaction that is malformed or past a limit.
func CheckTxn(t *pb.Txn) error {
	ops := len(t.GetThen()) + len(t.GetOtherwise()) + len(t.GetReads())
	if ops+len(t.GetConditions()) == 0 {
		return invalid("the transaction is empty")
	}
	err := cmp.Or(
		within("the transaction", ops, "operations", MaxTxnOps),
		within("the transaction", len(t.Conditions), "conditions", MaxTxnOps),
		CheckTag(t.Tag),
		checkIdempotency(t),
		checkText("the user", t.User, MaxUserName),
		checkTime(min(t.Start, t.Sent)),
	)
	if err != nil {
		return err
	}
	for _, c := range t.Conditions {
		if err := checkCondition(c); err != nil {
			return err
		}
	}
	if len(t.Reads) > 0 {
		err = CheckSpans(t.Reads)
	}
	if err := cmp.Or(err, checkBranch(t.Then), checkBranch(t.Otherwise)); err != nil {
		return err
	}
	if len(t.Anchor) > 0 && !HasAnchor(t) {
		return invalid("the anchor %q is not a key that the transaction writes", t.Anchor)
	}
	if t.Alone && (len(t.Conditions)+len(t.Otherwise)+len(t.Reads) > 0 || slices.ContainsFunc(t.Then, DeletesSpan)) {
		return invalid("a batch may only put, delete and add to single keys")
	}
	return within("the transaction", txnBytes(t), "bytes", MaxTxnBytes)
}

func txnBytes(t *pb.Txn) (n int) {
	for _, c := range t.Conditions {
		n += len(c.GetKey()) + len(c.GetEnd()) + len(c.GetValue())
	}
	for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
		for _, w := range branch {
			n += len(w.GetKey()) + len(w.GetEnd()) + len(w.GetValue())
		}
	}
	for _, s := range t.Reads {
		n += len(s.GetStart()) + len(s.GetEnd())
	}
	return n
}

func checkCondition(c *pb.Condition) error {
	if c == nil {
		return invalid("a condition is missing")
	}
	if _, known := pb.Condition_Comparison_name[int32(c.Comparison)]; !known {
		return invalid("unknown comparison %d", c.Comparison)
	}
	switch c.Target {
	case pb.Condition_WRITTEN_AT:
		return cmp.Or(CheckKey(c.Key), checkTime(c.At))
	case pb.Condition_VALUE:
		return cmp.Or(CheckKey(c.Key), within("the value", len(c.Value), "bytes", MaxValue))
	case pb.Condition_NUMBER:
		return CheckKey(c.Key)
	case pb.Condition_UNCHANGED_SINCE:
		return cmp.Or(checkSpan(c.Key, c.End), checkTime(c.At))
	}
	return invalid("unknown kind of condition %d", c.Target)
}

func checkWrite(w *pb.Write) error {
	switch {
	case w == nil:
		return invalid("a write is missing")
	case w.Kind != pb.Write_PUT && len(w.Value) > 0:
		return invalid("only a put has a value")
	case w.Kind != pb.Write_ADD && w.Amount != 0:
		return invalid("only an add has an amount")
	case w.Kind == pb.Write_DELETE_SPAN:
		return checkSpan(w.Key, w.End)
	case w.Kind == pb.Write_PUT, w.Kind == pb.Write_DELETE, w.Kind == pb.Write_ADD:
		return cmp.Or(CheckKey(w.Key), within("the value", len(w.Value), "bytes", MaxValue))
	}
	return invalid("unknown kind of write %d", w.Kind)
}

func checkBranch(writes []*pb.Write) error {
	written := make([][]byte, 0, 4)
	for _, w := range writes {
		if err := checkWrite(w); err != nil {
			return err
		}
		if w.Kind != pb.Write_DELETE_SPAN {
			written = append(written, w.Key)
		}
	}
	slices.SortFunc(written, bytes.Compare)
	for i := 1; i < len(written); i++ {
		if bytes.Equal(written[i-1], written[i]) {
			return invalid("the transaction writes the key %q twice", written[i])
		}
	}
	return nil
}

// CheckOrder refuses a branch that would not do what its writes say when read in order. The deletion of a span passes
// over the keys that the branch names. So a put may follow it, and an add may not meet it. It is for clients: to a node a branch is a set.
func CheckOrder(writes []*pb.Write) error {
	if !slices.ContainsFunc(writes, DeletesSpan) {
		return nil
	}
	var named [][]byte
	for _, w := range writes {
		if !DeletesSpan(w) {
			named = append(named, w.Key)
		}
	}
	slices.SortFunc(named, bytes.Compare)
	find := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(named, key, bytes.Compare)
		return i
	}
	// survives has, for each named key, the position from which the deletion of a span would wrongly spare it.
	survives := make([]int, len(named))
	for i, w := range writes {
		switch w.Kind {
		case pb.Write_PUT:
			survives[find(w.Key)] = i
		case pb.Write_DELETE:
			survives[find(w.Key)] = len(writes)
		default:
		}
	}
	for i, w := range writes {
		if !DeletesSpan(w) {
			continue
		}
		first, end := find(w.Key), len(named)
		if len(w.End) > 0 {
			end = find(w.End)
		}
		if j := slices.IndexFunc(survives[first:end], func(from int) bool { return from <= i }); j >= 0 {
			return invalid("the transaction writes the key %q twice, since it also deletes %s; only a put may follow such a deletion, and nothing may come before it",
				named[first+j], Format(OfWrite(w)))
		}
	}
	return nil
}

// CheckPage refuses a query for a page that is malformed or past a limit.
func CheckPage(p *pb.Page) error {
	if err := cmp.Or(CheckSpans(p.GetSpans()), checkTime(p.GetAt()), checkAfterRewind(p), checkCheckQuery(p.Check())); err != nil {
		return err
	}
	switch {
	case p.GetRows() != nil:
		return cmp.Or(checkExpressions(p.GetRows().Where, p.GetRows().Aggregate), checkLookup(p.GetRows()))
	case p.GetHistory() != nil:
		if len(p.Spans) > 1 || !IsPoint(p.Spans[0]) {
			return invalid("a history is of exactly one key")
		}
		return CheckKey(p.Spans[0].Start)
	case p.GetDiff() != nil:
		return cmp.Or(checkPast(p.GetDiff().From, p.At), checkExpressions(p.GetDiff().Where, p.GetDiff().Aggregate))
	case p.GetPlan() != nil:
		if times := p.GetPlan().Times; !slices.IsSorted(times) || len(times) > 0 && times[0] <= 0 {
			return invalid("the times of a plan's query must be timestamps, in order")
		}
		return cmp.Or(checkPast(p.GetPlan().To, p.At), checkText("the tag", p.GetPlan().OnlyTag, MaxTag), checkRule(p.GetPlan().Rule), checkPremises(p.GetPlan()))
	case p.GetChosen() != nil:
		return cmp.Or(checkPast(p.GetChosen().From, p.At), checkTime(p.GetChosen().HeldAfter), CheckFilter(p.GetChosen().Filter))
	case p.GetVersions() != nil:
		return checkVersions(p.GetVersions(), p.At)
	case p.GetWritesIn() != nil:
		return cmp.Or(checkPast(p.GetWritesIn().After, p.At), CheckFilter(p.GetWritesIn().Filter), checkExpressions(p.GetWritesIn().Where, nil))
	case p.GetFix() != nil:
		return checkFixQuery(p.GetFix())
	case p.GetVacant() != nil:
		return checkPast(p.GetVacant().From, p.At)
	case p.GetChains() != nil:
		if q := p.GetChains(); q.Summary && (q.Tally || q.Since != 0 || !q.Rule.Selective()) {
			return invalid("only the first reading of a filtered rewind or an undo has a summary")
		}
		return cmp.Or(checkPast(p.GetChains().To, p.At), checkTime(p.GetChains().Since), checkRule(p.GetChains().Rule))
	case p.GetActivity() != nil:
		q := p.GetActivity()
		if q.Width <= 0 {
			return invalid("a bucket must be at least a microsecond wide")
		}
		return cmp.Or(checkPast(q.From, p.At), within("the chart", int((p.At-q.From)/q.Width), "buckets", MaxBuckets))
	}
	return invalid("the page has no query")
}

// CheckPin refuses a pin that is malformed or past a limit.
func CheckPin(p *pb.PutPin) error {
	pin := p.GetPin()
	if pin.GetName() == "" {
		return invalid("a pin needs a name")
	}
	if p.Ttl < 0 {
		return invalid("a pin's lifetime is negative")
	}
	return cmp.Or(checkText("the pin's name", pin.Name, MaxPinName), CheckSpans(pin.Spans), checkTime(pin.At))
}
