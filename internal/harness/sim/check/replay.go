package check

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// commit is a change of the model at a timestamp, or a look at the model as it is just before that.
type commit struct {
	at    int64
	apply func() error
}

// replay builds the model, and checks each transaction's result against the state just before it.
func (j *judge) replay() error {
	var commits []commit
	for _, r := range j.Reads { // first, so that they stay before the commits that share their timestamps
		if r.Query == Plan && r.Outcome == OK {
			commits = append(commits, commit{r.At + 1, func() error { return j.checkReport(r) }})
		}
	}
	for _, t := range j.Txns {
		if at, committed := t.committedAt(); committed {
			commits = append(commits, commit{at, func() error { return j.applyTxn(t, at) }})
		} else if t.Outcome == OK {
			commits = append(commits, commit{t.ReadAt + 1, func() error { return j.applyReadOnly(t) }})
		}
	}
	for _, r := range j.Rewinds {
		if r.Outcome != Unknown && r.Told != r.At {
			return violation("rewind outcome", "%v was told timestamp %d, but its job ends with %d (0: not committed)", r, r.Told, r.At)
		}
		if r.At > 0 {
			commits = append(commits, commit{r.At, func() error { return j.applyRewind(r) }})
		}
	}
	slices.SortStableFunc(commits, func(a, b commit) int { return cmp.Compare(a.at, b.at) })
	refusals := j.refusals()
	for _, c := range append(commits, commit{math.MaxInt64, func() error { return nil }}) {
		var err error
		if refusals, err = j.explainRefusals(refusals, c.at); err == nil {
			err = c.apply()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w Write) modelled() eager.Write {
	switch {
	case w.Add:
		return eager.Write{Op: eager.Add, Key: w.Key, Amount: w.Amount}
	case w.Delete:
		return eager.Write{Op: eager.Delete, Key: w.Key}
	}
	return eager.Write{Op: eager.Put, Key: w.Key, Value: w.Value}
}

func (t *Txn) branch(succeeded bool) Branch {
	if succeeded {
		return t.Then
	}
	return t.Otherwise
}

func (t *Txn) wrote() bool { return t.Outcome == OK && !t.branch(t.Succeeded).empty() }

func (t *Txn) committedAt() (at int64, committed bool) {
	if t.Outcome == Unknown && len(t.Logged) > 0 {
		return t.Logged[0], true
	}
	return t.At, t.wrote()
}

// footprint returns the spans whose state decides a transaction's result.
func (t *Txn) footprint() []Span {
	spans := slices.Clone(t.Reads)
	for _, c := range t.Conditions {
		spans = append(spans, c.Span)
	}
	return spans
}

func (j *judge) checkBranch(t *Txn, at int64) error {
	if failed := j.failing(t, at); t.Succeeded != (len(failed) == 0) {
		return violation("condition", "%v reports succeeded=%t, but at %d these of %+v fail: %+v", t, t.Succeeded, at, t.Conditions, failed)
	}
	for _, c := range t.Conditions {
		if v := j.model.get(c.Span.Start, at); t.Succeeded && c.numeric() {
			if _, ok := v.Number(); !ok {
				return violation("condition", "%v succeeded, but at %d %q holds %v, which is no number", t, at, c.Span.Start, v)
			}
		}
	}
	return nil
}

func (j *judge) applyTxn(t *Txn, at int64) error {
	read := t.footprint()
	if t.Outcome == OK {
		if err := j.checkBranch(t, at-1); err != nil {
			return err
		}
		for _, key := range j.keysIn(read...) {
			if seen, before := j.model.get(key, t.ReadAt), j.model.get(key, at-1); t.ReadAt >= at || seen != before {
				return violation("read timestamp", "%v read at %d, where %q is %v, but committed at %d on top of %v", t, t.ReadAt, key, seen, at, before)
			}
		}
	}
	branch := t.branch(len(j.failing(t, at-1)) == 0)
	op := j.serialize(&t.Call, at-1, j.keysIn(append(read, branch.Clear...)...))
	j.taken[t] = branch
	txn := &eager.Txn{Name: t.Name, At: at, Tag: t.Tag, User: t.User, Clear: branch.Clear, Alone: t.Alone}
	for _, w := range branch.Writes {
		txn.Writes = append(txn.Writes, w.modelled())
	}
	if err := j.store.Commit(txn); errors.Is(err, eager.ErrNotNumber) {
		return violation("added to no number", "%v committed at %d: %v", t, at, err)
	} else if err != nil {
		return violation("timestamp", "%v", err)
	}
	j.note(op, at)
	if t.Outcome == OK {
		return j.checkSums(t)
	}
	return nil
}

func (j *judge) applyReadOnly(t *Txn) error {
	read := t.footprint()
	// One failed condition settles a transaction, which then need not have looked at the others.
	// With several to choose from, or a span in which any change will do, none in particular was read.
	if failed := j.failing(t, t.ReadAt); len(failed) == 1 && failed[0].Test != UnchangedSince {
		read = append(slices.Clone(t.Reads), failed[0].Span)
	} else if len(failed) > 0 {
		read = t.Reads
	}
	j.serialize(&t.Call, t.ReadAt, j.keysIn(read...))
	return j.checkBranch(t, t.ReadAt)
}

// checkLogs finds the commits that no client knows of, even if no read happened to see them.
func (j *judge) checkLogs() error {
	for _, t := range j.Txns {
		switch {
		case len(t.Logged) == 0:
		case len(t.Logged) > 1:
			return violation("applied twice", "%v committed at %v", t, t.Logged)
		case t.Outcome == Unknown:
		case !t.wrote():
			return violation("failure applied", "%v was told that it wrote nothing, but committed at %d", t, t.Logged[0])
		case t.Logged[0] != t.At:
			return violation("applied twice", "%v was told %d, but committed at %d", t, t.At, t.Logged[0])
		}
	}
	return nil
}
