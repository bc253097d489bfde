package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Beside the keys that are judged, the local cluster keeps fixing some accounts in three ranges through every fault, while a
// writer edits another field of them. It reverts transfers that also blanked the names, sets a field, and commits a draft.
// Each moves money, so a fix that applied twice, in part or otherwise than it says would show.
// A reader watches the books meanwhile, and each fix's writes must all have its one timestamp.
const (
	fixablePrefix = "fixable/"
	fixableKeys   = 30
	raise         = 100
	visitPause    = 5 * time.Millisecond
)

var (
	fixable = []client.Span{client.Prefix([]byte(fixablePrefix))}
	// feesKey gets an add from each bad transfer.
	feesKey = []byte(fixablePrefix + "fees")
)

func fixableKey(i int) []byte { return fmt.Appendf(nil, "%s%02d", fixablePrefix, i) }

type account struct {
	Name   string `json:"name"`
	Owed   int    `json:"owed"`
	Visits int    `json:"visits"`
}

// editing returns a transaction's function that changes some accounts.
func editing(accounts []int, change func([]account), more ...client.Write) ([][]byte, func([]client.Version) ([]client.Write, error)) {
	var keys [][]byte
	for _, i := range accounts {
		keys = append(keys, fixableKey(i))
	}
	return keys, func(current []client.Version) (writes []client.Write, err error) {
		read := make([]account, len(current))
		for i, v := range current {
			if v.Exists {
				err = errors.Join(err, json.Unmarshal(v.Value, &read[i]))
			}
		}
		change(read)
		for i, a := range read {
			value, _ := json.Marshal(a)
			writes = append(writes, client.Put(keys[i], value))
		}
		return append(writes, more...), err
	}
}

// fixing is one turn of those three fixes.
type fixing struct {
	*runner
	name   string
	random *rand.Rand
	// owed is what each account must end with.
	owed [fixableKeys]int
	// visits counts the other writer's edits that were acknowledged, and doubtful those whose outcome is unknown.
	visits, doubtful [fixableKeys]int
}

// startFixing makes one turn after another. Its result waits for the last, so the cluster should have healed.
func (r *runner) startFixing(ctx context.Context) (finish func() error) {
	return r.repeat(ctx, "turns of fixes", func(number int) error {
		ctx, cancel := context.WithTimeout(ctx, r.round+2*r.patience)
		defer cancel()
		f := &fixing{runner: r, name: fmt.Sprint("fixable-", number), random: rand.New(rand.NewPCG(r.seed, uint64(number)))}
		if err := f.turn(ctx, number); err != nil {
			return fmt.Errorf("turn %d of fixes: %w", number, err)
		}
		return nil
	})
}

func (f *fixing) turn(ctx context.Context, number int) error {
	all := make([]int, fixableKeys)
	for i := range all {
		all[i] = i
	}
	var began client.Timestamp
	err := persist(ctx, func() error { return f.admin.Split(ctx, fixableKey(fixableKeys/3*(1+number%2))) })
	pin := fmt.Sprint(f.name, "-", f.random.Uint64())
	if err == nil {
		err = persist(ctx, func() error {
			_, err := f.admin.Pin(ctx, pin, fixable, client.AsOfNow, f.round+2*f.patience)
			if errors.Is(err, client.ErrConflict) { // an earlier try has added it
				return nil
			}
			return err
		})
	}
	if err == nil {
		began, err = f.update(ctx, "", all, func(accounts []account) {
			for i := range accounts {
				accounts[i] = account{Name: strconv.Itoa(i)}
			}
		}, client.Put(feesKey, []byte("0")))
	}
	if err != nil {
		return err
	}
	racing, stop := context.WithCancel(ctx)
	raced := make(chan error, 2)
	go func() { raced <- f.visit(racing, number) }()
	go func() { raced <- f.watch(racing) }()
	for _, step := range []func(context.Context, client.Timestamp) error{f.revert, f.set, f.draft} {
		if err == nil {
			err = step(ctx, began)
		}
	}
	stop()
	if err = errors.Join(err, <-raced, <-raced); err == nil {
		err = persist(ctx, func() error { return f.audit(ctx) })
	}
	_ = f.admin.Unpin(ctx, pin) // or else it expires
	return err
}

// update may apply more than once. Once it has returned, no earlier try can, since the keys have new versions.
func (f *fixing) update(ctx context.Context, tag string, accounts []int, change func([]account), more ...client.Write) (at client.Timestamp, _ error) {
	keys, edit := editing(accounts, change, more...)
	err := persist(ctx, func() (err error) { at, err = f.admin.WithTag(tag).Update(ctx, keys, edit); return err })
	return at, err
}

func (f *fixing) visit(ctx context.Context, number int) error {
	for random := rand.New(rand.NewPCG(uint64(number), f.seed)); ctx.Err() == nil; time.Sleep(visitPause) {
		i := random.IntN(fixableKeys)
		keys, edit := editing([]int{i}, func(a []account) { a[0].Visits++ })
		switch _, err := f.admin.WithTag("visit").Update(ctx, keys, edit); {
		case err == nil:
			f.visits[i]++
		case errors.Is(err, client.ErrUnknownOutcome):
			f.doubtful[i]++
		case !errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil:
			return err
		}
	}
	return nil
}

// run makes a fix once, however often it has to ask, and returns its conflicts.
func (f *fixing) run(ctx context.Context, token string, plan client.FixPlan) (conflicts []client.FixChange, _ error) {
	plan.Token = fmt.Sprint(f.name, "/", token)
	err := persist(ctx, func() error {
		fix, err := f.admin.Fixes().Run(ctx, plan)
		if err == nil {
			conflicts, err = f.admin.Fixes().Changes(ctx, fix.ID, client.FixChangeOptions{ConflictsOnly: true}).Collect()
		}
		if err == nil && (len(conflicts) == 0) != (fix.Fix.Account.Kept == 0) {
			err = fmt.Errorf("fix %d counts %+v, and lists %d conflicts", fix.ID, fix.Fix.Account, len(conflicts))
		}
		if err == nil {
			err = f.checkAtomic(ctx, fix)
		}
		return err
	})
	return conflicts, err
}

// checkAtomic reads the accounts as of a fix's commit, and of just before.
func (f *fixing) checkAtomic(ctx context.Context, fix client.Rewind) error {
	var written [2]uint64
	for i := range written {
		rows, err := f.admin.Scan(ctx, fixable, client.ScanOptions{At: fix.At - 1 + client.Timestamp(i)}).Collect()
		if err != nil {
			return err
		}
		for _, row := range rows {
			if row.Tag == fix.Tag() && !slices.Equal(row.Key, feesKey) {
				written[i]++
			}
		}
	}
	// A draft's transactions may share a key.
	if puts := fix.Fix.Account.Puts; written[0] > 0 || written[1] != puts && (!fix.Fix.Plan.Stored.Given() || written[1] == 0) {
		return fmt.Errorf("fix %d has %d puts, but %d show just before its commit, and %d as of that", fix.ID, puts, written[0], written[1])
	}
	return nil
}

// watch reads all the accounts again and again. The fix that sets a field raises them all at once, and the others only move money.
func (f *fixing) watch(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(4 * visitPause) {
		rows, err := f.admin.Scan(ctx, []client.Span{{Start: fixableKey(0), End: fixableKey(fixableKeys)}}, client.ScanOptions{}).Collect()
		owed := 0
		for _, row := range rows {
			var a account
			err = errors.Join(err, json.Unmarshal(row.Value, &a))
			owed += a.Owed
		}
		if err == nil && owed != 0 && owed != raise*fixableKeys {
			return fmt.Errorf("a scan shows part of a fix, since the accounts owe %d: %q", owed, rows)
		}
	}
	return nil
}

func (f *fixing) revert(ctx context.Context, began client.Timestamp) error {
	for pair := range slices.Chunk(f.random.Perm(fixableKeys)[:12], 2) {
		if _, err := f.update(ctx, f.name, pair, func(a []account) {
			a[0].Name, a[1].Name, a[0].Owed, a[1].Owed = "", "", a[0].Owed+7, a[1].Owed-7
		}, client.Add(feesKey, 1)); err != nil {
			return err
		}
	}
	plan := client.FixPlan{Spans: fixable, To: began, Filter: client.Filter{Tags: []string{f.name}}, Revert: &client.Revert{Additive: []string{"owed"}}}
	_, err := f.run(ctx, "revert", plan)
	if err == nil { // a second must change nothing
		_, err = f.run(ctx, "revert-again", plan)
	}
	return err
}

func (f *fixing) set(ctx context.Context, _ client.Timestamp) error {
	accounts := []client.Span{{Start: fixableKey(0), End: fixableKey(fixableKeys)}}
	_, err := f.run(ctx, "set", client.FixPlan{Spans: accounts, Set: &client.Set{Assignments: []string{fmt.Sprint("owed=value.owed + ", raise)}}})
	for i := range f.owed {
		f.owed[i] += raise
	}
	return err
}

func (f *fixing) draft(ctx context.Context, _ client.Timestamp) error {
	draft := f.admin.Fixes().Draft()
	var pairs [][]int
	for range 8 { // some share accounts, and so depend on each other
		pairs = append(pairs, f.random.Perm(fixableKeys)[:2])
		keys, edit := editing(pairs[len(pairs)-1], func(a []account) { a[0].Owed, a[1].Owed = a[0].Owed+1000, a[1].Owed-1000 })
		if err := persist(ctx, func() error { return draft.Update(ctx, keys, edit) }); err != nil {
			return err
		}
	}
	conflicts, err := f.run(ctx, "draft", client.FixPlan{Draft: draft})
	for position, pair := range pairs {
		if !slices.ContainsFunc(conflicts, func(c client.FixChange) bool { return slices.Contains(c.Conflict.Drafted, position) }) {
			f.owed[pair[0]], f.owed[pair[1]] = f.owed[pair[0]]+1000, f.owed[pair[1]]-1000
		}
	}
	return err
}

func (f *fixing) audit(ctx context.Context) error {
	rows, err := f.admin.Scan(ctx, fixable, client.ScanOptions{}).Collect()
	if err != nil {
		return err
	} else if len(rows) != fixableKeys+1 || string(rows[fixableKeys].Value) != "0" {
		return fmt.Errorf("the fees are not back at 0, or keys are missing: %q", rows)
	}
	for i, row := range rows[:fixableKeys] {
		var a account
		err := json.Unmarshal(row.Value, &a)
		if err != nil || a.Name != strconv.Itoa(i) || a.Owed != f.owed[i] || a.Visits < f.visits[i] || a.Visits > f.visits[i]+f.doubtful[i] {
			return fmt.Errorf("%s holds %s, and should owe %d after %d visits and %d in doubt", row.Key, row.Value, f.owed[i], f.visits[i], f.doubtful[i])
		}
	}
	return nil
}
