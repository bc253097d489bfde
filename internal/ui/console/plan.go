package console

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const (
	shownSamples = 5
	// previewLife is how long a preview holds history for someone who has yet to confirm. No page stays open to renew it.
	previewLife = 15 * time.Minute
	pinTimeout  = time.Second
)

// planParams are the parameters that say what a rewind is.
var planParams = []string{"prefix", "key", "all", "at", "tag", "undo"}

// plan reads a rewind. Its time must be a timestamp by now, so that it is the one previewed.
func (v *visit) plan() (plan client.RewindPlan, err error) {
	if plan.Spans, err = v.namedSpans(); err != nil {
		return plan, err
	}
	tag, err := v.bytes("tag")
	if err != nil {
		return plan, err
	}
	plan.OnlyTag = string(tag)
	switch all := v.Param("all") != ""; {
	case v.Param("undo") != "":
		id, err := rewindID(v.Param("undo"))
		return client.RewindPlan{Undo: id}, err
	case len(tag) == 0 && v.Param("tag") != "":
		return plan, mistakef("writes without a tag cannot be rewound by themselves; clear the tag to rewind all writes")
	case all && len(plan.Spans) > 0:
		return plan, mistakef("either name prefixes and keys, or tick “Every key”, not both")
	case all:
		plan.Spans = []client.Span{client.All()}
	case len(plan.Spans) == 0:
		return plan, mistakef("say which keys: type a prefix, or tick “Every key”")
	}
	if plan.To.UnmarshalText([]byte(v.Param("at"))) != nil {
		return plan, mistakef("say what time to go back to, or pick it on the timeline")
	}
	return plan, nil
}

// phrase returns what must be typed to confirm a plan.
func (v *visit) phrase(plan client.RewindPlan) string {
	if plan.Undo != 0 {
		return "undo " + v.Param("undo")
	}
	if kind, arg := view.SpanWords(plan.Spans[0]); kind != "all" && len(arg) <= 60 {
		return arg
	}
	return "rewind"
}

func (v *visit) preview() error {
	if _, ok, err := v.times("at"); !ok {
		return err
	}
	if v.Param("at") == "" && v.Param("undo") == "" {
		return v.add("hint", "Say which keys and what time to go back to. A preview changes nothing.")
	}
	plan, err := v.plan()
	if err != nil {
		return err
	}
	return v.section("preview", "Counting what would change", func() (any, error) {
		p, err := v.db.Preview(v.ctx, plan)
		if err != nil {
			return nil, err
		}
		defer p.Close()
		samples, err := v.samples(p)
		if err != nil {
			return nil, err
		}
		return map[string]any{
			"Held": v.hold(p), "Undo": plan.Undo, "Scope": view.Spans(p.Spans, len(p.Spans)), "To": v.moment(p.To), "OnlyTag": p.OnlyTag, "At": v.moment(p.At),
			"Total": p.Total, "Tally": v.tally(p.Summary, rewindStyle), "Warnings": p.Warnings, "Samples": samples,
			"Keys": v.Link("rewind/keys", planParams...).With("until", p.At.String()),
			"Form": v.Link("rewinds", planParams...).With("nonce", rand.Text()), "Phrase": v.phrase(plan),
		}, nil
	})
}

// pinName is the same for every preview of one plan by one user, so that reloading renews a pin and confirming finds it.
func (v *visit) pinName() string {
	sum := sha256.Sum256([]byte(v.Link("", planParams...).With("user", v.User).String()))
	return fmt.Sprintf("preview/console-%x", sum[:8])
}

// hold pins the history that a preview's rewind needs. It returns when the pin ends, or nil if there is none.
func (v *visit) hold(p *client.Preview) *moment {
	if p.Total.Keys() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.ctx, pinTimeout)
	defer cancel()
	pin, err := v.db.Pin(ctx, v.pinName(), p.Spans, p.To, previewLife)
	if err != nil {
		return nil
	}
	return v.moment(pin.Expires)
}

// samples reads a preview's examples again, since it cuts their values short and they may differ only after that.
func (v *visit) samples(p *client.Preview) ([]changeRow, error) {
	plan := client.RewindPlan{To: p.To, OnlyTag: p.OnlyTag}
	for _, c := range p.Samples[:min(len(p.Samples), shownSamples)] {
		plan.Spans = append(plan.Spans, client.Key(c.Key))
	}
	if len(plan.Spans) == 0 {
		return nil, nil
	}
	changes := v.db.PlanChanges(v.ctx, plan, p.At, client.ChangeOptions{})
	rows, _, err := paginate(changes, func(c client.Change) changeRow { return rowOf(c, rewindStyle, p.To) })
	return rows, err
}

// planned lists the keys of a preview, as of the same moment.
func (v *visit) planned() error {
	at, ok, err := v.times("at", "until")
	if !ok {
		return err
	}
	plan, err := v.plan()
	if err != nil {
		return err
	}
	return v.section("changes", "Listing", func() (any, error) {
		return v.listChanges(rewindStyle, plan.To, func(o client.ChangeOptions) *client.Listing[client.Change] {
			return v.db.PlanChanges(v.ctx, plan, at[1], o)
		})
	})
}

func (v *visit) start() error {
	plan, err := v.plan()
	if err != nil {
		return err
	}
	switch plan.Reason = strings.TrimSpace(v.Param("reason")); {
	case v.Param("nonce") == "":
		return mistakef("start a rewind from its preview")
	case plan.Reason == "":
		return mistakef("give a reason; nothing was changed")
	case v.Param("confirm") != v.phrase(plan):
		return mistakef("type %s to confirm; nothing was changed", v.phrase(plan))
	}
	// A form that is sent twice starts one rewind.
	token := sha256.Sum256([]byte(v.Link("", planParams...).With("nonce", v.Param("nonce")).String()))
	plan.Token = string(token[:])
	job, err := v.db.StartRewind(v.ctx, plan)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(v.ctx, pinTimeout)
	defer cancel()
	_ = v.db.Unpin(ctx, v.pinName()) // the job has its own, and if this fails the preview's expires
	v.redirect(jobLink(job.ID))
	return nil
}
