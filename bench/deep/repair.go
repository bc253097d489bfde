//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
)

var (
	everything = []client.Span{client.All()}
	invoices   = []client.Span{client.Prefix([]byte("invoices/"))}
)

// ofDeploy makes a step whose one word names a deploy.
func ofDeploy(about string, run func(*node, context.Context, deploy) (string, error)) step {
	return step{":DEPLOY  " + about, func(ctx context.Context, n *node, args []string) (string, error) {
		all := append(slices.Clip(deploys), deploy{tag: feesTag, minute: minutes + 1})
		i := slices.IndexFunc(all, func(d deploy) bool { return slices.Equal(args, []string{d.tag}) })
		if i < 0 {
			return "", errors.New("name a deploy")
		}
		return run(n, ctx, all[i])
	}}
}

// ofPlan makes a step that previews a rewind of a deploy, once a function has amended its plan.
func ofPlan(about string, amend func(*client.RewindPlan, client.Timestamp)) step {
	return ofDeploy(about, func(n *node, ctx context.Context, d deploy) (_ string, err error) {
		plan := planOf(d)
		if amend(&plan, n.before(d)); n.preview != nil {
			n.preview.Close()
		}
		if n.preview, err = n.db.Preview(ctx, plan); err != nil {
			return "", err
		}
		p := n.preview
		return fmt.Sprintf("keys=%d undone=%d kept=%d discarded=%d estimated=%t", p.Total.Keys(), p.Account.Undone, p.Account.Kept, p.Account.Discarded, p.Estimated), p.Refusal
	})
}

// ofPreview makes a step that goes on from the latest preview.
func ofPreview(about string, run func(*node, context.Context) (string, error)) step {
	return step{"  " + about, func(ctx context.Context, n *node, _ []string) (string, error) {
		if n.preview == nil {
			return "", errors.New("preview first")
		}
		return run(n, ctx)
	}}
}

func init() {
	steps["activity"] = ofDeploy("chart the writes since it began", (*node).activity)
	steps["preview"] = ofPlan("preview by tag", func(*client.RewindPlan, client.Timestamp) {})
	steps["dependents"] = ofPlan("preview by tag, with --dependents undo", func(p *client.RewindPlan, _ client.Timestamp) { p.Dependents = client.UndoDependents })
	steps["plain"] = ofPlan("preview without a filter", func(p *client.RewindPlan, to client.Timestamp) {
		p.Spans, p.To, p.Filter, p.MayEstimate = invoices, to, client.Filter{}, true
	})
	steps["diff"] = ofDeploy("summarize the changes since it began", func(n *node, ctx context.Context, d deploy) (string, error) {
		s, err := n.db.SummarizeDiff(ctx, invoices, client.DiffOptions{From: n.before(d), MayEstimate: true})
		return fmt.Sprint("keys=", s.Total.Keys(), " estimated=", s.Estimated), err
	})
	steps["changes"] = ofPreview("list the preview's changes", func(n *node, ctx context.Context) (string, error) {
		listed := 0
		for _, err := range n.preview.Changes(ctx, client.ChangeOptions{}).All() {
			if listed++; err != nil {
				return "", err
			}
		}
		return fmt.Sprint("changes=", listed), nil
	})
	steps["doubtful"] = ofPreview("search for the preview's doubtful transactions", func(n *node, ctx context.Context) (string, error) {
		doubts, err := n.preview.Doubts(ctx)
		return fmt.Sprint("doubtful=", len(doubts.Transactions)), err
	})
	steps["commit"] = ofPreview("commit the preview's plan", func(n *node, ctx context.Context) (string, error) {
		return n.committed(n.db.Rewind(ctx, n.preview.Plan))
	})
	steps["rewind"] = ofDeploy("rewind by tag, without a preview", func(n *node, ctx context.Context, d deploy) (string, error) {
		return n.committed(n.db.Rewind(ctx, planOf(d)))
	})
	steps["undo"] = step{"  undo the last rewind or fix", func(ctx context.Context, n *node, _ []string) (string, error) {
		return n.committed(n.db.Undo(ctx, n.rewind.ID, ""))
	}}
	steps["fixpreview"] = ofDeploy("preview a fix that reverts it", func(n *node, ctx context.Context, d deploy) (string, error) {
		p, err := n.db.Fixes().Preview(ctx, fixOf(d))
		if err != nil {
			return "", err
		}
		defer p.Close()
		return fmt.Sprintf("fixed=%d kept=%d", p.Account.Fixed, p.Account.Kept), nil
	})
	steps["fix"] = ofDeploy("revert it by a fix", func(n *node, ctx context.Context, d deploy) (_ string, err error) {
		if n.rewind, err = n.db.Fixes().Run(ctx, fixOf(d)); err != nil {
			return "", err
		}
		return fmt.Sprintf("fixed=%d kept=%d", n.rewind.Fix.Account.Fixed, n.rewind.Fix.Account.Kept), nil
	})
	steps["repaired"] = ofDeploy("check that none of its writes shows", func(n *node, ctx context.Context, d deploy) (string, error) { return n.check(ctx, d, false) })
	steps["damaged"] = ofDeploy("check that all do, but for later puts", func(n *node, ctx context.Context, d deploy) (string, error) { return n.check(ctx, d, true) })
	steps["ebb"] = step{":WORD:WORD...  run that command, in which @DEPLOY is the time before it", func(ctx context.Context, n *node, args []string) (string, error) {
		for _, d := range deploys {
			if i := slices.Index(args, "@"+d.tag); i >= 0 {
				args[i] = strconv.FormatInt(int64(n.before(d)), 10)
			}
		}
		out, err := exec.CommandContext(ctx, n.ebb, append(args, "--endpoints", n.cluster.Endpoints()[0])...).CombinedOutput()
		return fmt.Sprintf("lines=%d %.120q", bytes.Count(out, []byte("\n")), strings.Join(strings.Fields(string(out)), " ")), err
	}}
}

func planOf(d deploy) client.RewindPlan {
	return client.RewindPlan{Spans: everything, NotCounters: everything, Filter: client.Filter{Tags: []string{d.tag}}}
}

func fixOf(d deploy) client.FixPlan {
	return client.FixPlan{Spans: everything, NoCounters: true, Filter: planOf(d).Filter, Revert: &client.Revert{}}
}

func (n *node) before(d deploy) client.Timestamp { return n.Clock[d.minute-1] }

func (n *node) activity(ctx context.Context, d deploy) (string, error) {
	chart, err := n.db.Activity(ctx, everything, client.ActivityOptions{From: n.before(d)})
	var writes uint64
	for _, line := range chart.Tags {
		writes += line.Total
	}
	return fmt.Sprint("writes=", writes), err
}

func (n *node) committed(r client.Rewind, err error) (string, error) {
	n.rewind = r
	return fmt.Sprintf("id=%d undone=%d kept=%d discarded=%d attempt=%d", r.ID, r.Account.Undone, r.Account.Kept, r.Account.Discarded, r.Attempt), err
}

// check compares every key that a deploy wrote with what it should hold.
func (n *node) check(ctx context.Context, d deploy, damaged bool) (string, error) {
	if d.tag == feesTag {
		want := opening + n.Adds
		if damaged {
			want += badFees * badFeeValue
		}
		v, err := n.db.Get(ctx, account)
		if err == nil && string(v.Value) != strconv.Itoa(want) {
			err = fmt.Errorf("wrong answer: the account holds %s, and not %d", v.Value, want)
		}
		return "right", err
	}
	harms := n.harms(d)
	return fmt.Sprint("right=", len(harms)), eachOf(ctx, len(harms), 32, func(ctx context.Context, i int) error {
		k, revision := harms[i].key, n.LastGood[harms[i].key]
		if damaged && revision <= harms[i].minute {
			revision = badRevision
		}
		v, err := n.db.Get(ctx, key(k))
		if err == nil && !bytes.Equal(v.Value, value(k, revision)) {
			err = fmt.Errorf("wrong answer: %s holds %.60q", key(k), v.Value)
		}
		return err
	})
}
