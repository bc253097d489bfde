package shop

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
)

// books is every row.
type books map[string][]byte

// read returns what a row adds to which customer's sum, and whether its tax is right. ok is false if it cannot be judged.
func (s *Shop) read(key string, value []byte) (customer, amount int, taxed, ok bool) {
	if name, isBalance := strings.CutPrefix(key, s.Prefix+balances); isBalance {
		customer, _ = strconv.Atoi(name) // the shop writes no other
		amount, err := strconv.Atoi(string(value))
		return customer, -amount, true, err == nil
	}
	var d document
	if json.Unmarshal(value, &d) != nil {
		return 0, 0, false, false
	}
	if strings.HasPrefix(key, s.Prefix+payments) {
		return d.Customer, -d.Total, true, true
	}
	return d.Customer, d.Total, d.Tax*5 == d.Net, true
}

func (s *Shop) sums(state books) (sums [customers]int) {
	for key, value := range state {
		customer, amount, _, _ := s.read(key, value)
		sums[customer] += amount
	}
	return sums
}

// expected is what one check must have found.
type expected struct {
	writers map[[2]string]*client.CheckWriter
	listing []string
	// excused counts each writer's breaks in groups where the transaction gave a row its missing amount. They freeze nobody.
	excused map[[2]string]uint64
}

func newExpected() *expected {
	return &expected{writers: map[[2]string]*client.CheckWriter{}, excused: map[[2]string]uint64{}}
}

func (e *expected) note(event client.FeedEvent, what string, isBreak bool) {
	by := event.Writes[0].After
	w := e.writers[[2]string{by.Tag, by.User}]
	if w == nil {
		w = &client.CheckWriter{Tag: by.Tag, User: by.User, First: event.At, FirstTransaction: event.Transaction}
		e.writers[[2]string{by.Tag, by.User}] = w
	}
	if w.Last = event.At; isBreak {
		w.Breaks++
	} else {
		w.Mends++
	}
	e.listing = append(e.listing, fmt.Sprint(event.At, " ", event.Transaction, " ", by.Tag, " ", what))
}

// replay applies a whole commit to the books, and notes what the two checks must make of it.
func (s *Shop) replay(state books, event client.FeedEvent, tax, sum *expected) {
	before, mended := s.sums(state), map[int]bool{}
	for _, w := range event.Writes {
		key := string(w.Key)
		old, existed := state[key]
		_, _, wasTaxed, wasJudged := s.read(key, old)
		customer, _, taxed, judged := s.read(key, w.After.Value)
		if existed && !wasJudged && w.After.Exists && judged {
			mended[customer] = true
		}
		if delete(state, key); w.After.Exists {
			state[key] = w.After.Value
		}
		if w.After.Exists && !taxed && (wasTaxed || !existed) {
			tax.note(event, key, true)
		}
		if w.After.Exists && !judged && (wasJudged || !existed) {
			sum.note(event, key, true)
		}
	}
	for customer, after := range s.sums(state) {
		if was := before[customer]; after != was {
			worse := max(after, -after) > max(was, -was) || after*was < 0
			sum.note(event, fmt.Sprint(customer, " by ", float64(after-was)/10), worse)
			if by := event.Writes[0].After; worse && mended[customer] {
				sum.excused[[2]string{by.Tag, by.User}]++
			}
		}
	}
}

// ErrBehind says that a check has yet to judge all that has been written.
var ErrBehind = errors.New("the check has not caught up")

// Verdict is what Judge has found wrong, and how much it has compared.
type Verdict struct {
	Wrong           error
	Breaks, Freezes int
}

// Judge compares the checks with the oracle, once nothing writes after a timestamp. Its error is that of a call, or ErrBehind.
// After an erasure the oracle cannot know what the checks saw, so it demands only that they name no erased key and have frozen no good tag.
func (s *Shop) Judge(ctx context.Context, c *client.Client, end client.Timestamp, erased []byte) (v Verdict, _ error) {
	state, wanted := books{}, []*expected{newExpected(), newExpected()}
	var commits []client.FeedEvent
	var whole client.FeedEvent
	for event, err := range c.Feed(ctx, s.Spans(), client.FeedOptions{From: s.Start, Until: end}) {
		if err != nil {
			return v, err
		} else if len(event.Writes) == 0 {
			continue
		}
		if event.Writes = append(whole.Writes, event.Writes...); event.More {
			whole = event
			continue
		}
		s.replay(state, event, wanted[0], wanted[1])
		whole, commits = client.FeedEvent{}, append(commits, event)
	}
	for i, settings := range s.Checks() {
		check, listing, err := fetch(ctx, c, settings.Name, end)
		if err != nil {
			return v, err
		}
		wrong := checkFreezes(check, commits, wanted[i], erased == nil)
		if erased == nil {
			wrong = cmp.Or(wrong, compare(check, listing, wanted[i]))
		} else if slices.ContainsFunc(listing, func(line string) bool { return strings.HasSuffix(line, " "+string(erased)) }) {
			wrong = fmt.Errorf("it lists the erased key %s", erased)
		}
		if v.Breaks += len(listing); wrong != nil {
			v.Wrong = errors.Join(v.Wrong, fmt.Errorf("the check %s: %w", check.Name, wrong))
		}
		v.Freezes += len(slices.DeleteFunc(check.Writers, func(w client.CheckWriter) bool { return w.Freeze == "" }))
	}
	return v, nil
}

// fetch lists a check's breaks a few at a time.
func fetch(ctx context.Context, c *client.Client, name string, end client.Timestamp) (check client.Check, listing []string, err error) {
	if check, err = client.ChecksOf(c).Get(ctx, name); err != nil {
		return check, nil, err
	} else if check.Checked < end || slices.ContainsFunc(check.Writers, func(w client.CheckWriter) bool { return w.Freeze != "" && w.FrozenAt == 0 }) {
		return check, nil, ErrBehind
	}
	for opts, had := (client.BreakOptions{Until: end, Limit: 7}), -1; len(listing) > had; {
		had = len(listing)
		for b, err := range client.ChecksOf(c).Breaks(ctx, name, opts) {
			if err != nil {
				return check, nil, err
			}
			what := string(b.Key)
			if b.Key == nil {
				what = b.Group + " by " + b.Amount
			}
			listing, opts.After = append(listing, fmt.Sprint(b.At, " ", b.Transaction, " ", b.Tag, " ", what)), b.Cursor()
		}
	}
	return check, listing, nil
}

func compare(check client.Check, listing []string, wanted *expected) error {
	if check.SkippedUntil != 0 || check.Existing != 0 || check.Surveyed == 0 {
		return fmt.Errorf("it has skipped changes, or misjudged the empty books: %+v", check)
	}
	if slices.Sort(wanted.listing); !slices.Equal(slices.Sorted(slices.Values(listing)), wanted.listing) {
		return fmt.Errorf("it lists\n%s\nand not\n%s", strings.Join(listing, "\n"), strings.Join(wanted.listing, "\n"))
	}
	unseen := maps.Clone(wanted.writers)
	for _, w := range check.Writers {
		want := cmp.Or(unseen[[2]string{w.Tag, w.User}], new(client.CheckWriter))
		if delete(unseen, [2]string{w.Tag, w.User}); w.Breaks != want.Breaks || w.Mends != want.Mends || w.First != want.First || w.Last != want.Last {
			return fmt.Errorf("it has counted %+v, and not %+v", w, *want)
		}
	}
	if len(unseen) > 0 {
		return fmt.Errorf("it does not name %d writers", len(unseen))
	}
	return nil
}

// checkFreezes demands that only bad deploys are frozen, and that they write nothing more. If sure is set, just those must be frozen
// that have had their breaks, not counting the excused ones.
func checkFreezes(check client.Check, commits []client.FeedEvent, wanted *expected, sure bool) error {
	for _, w := range check.Writers {
		needed := uint64(FreezeAfter)
		if sure {
			needed += wanted.excused[[2]string{w.Tag, w.User}]
		}
		due := isBad(w.Tag) && w.Breaks >= needed
		if w.Freeze != "" && !due || sure && due && w.Freeze == "" {
			return fmt.Errorf("it is wrong about whether to freeze %+v", w)
		}
		for _, commit := range commits {
			if w.Freeze != "" && commit.At > w.FrozenAt && slices.ContainsFunc(commit.Writes, func(change client.Change) bool {
				return change.After.Tag == w.Tag && change.After.User == w.User && slices.ContainsFunc(check.Spans, func(span client.Span) bool {
					return strings.HasPrefix(string(change.Key), string(span.Start))
				})
			}) {
				return fmt.Errorf("%+v committed at %d, after its freeze", w, commit.At)
			}
		}
	}
	return nil
}
