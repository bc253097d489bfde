package console

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/ui/view"
)

type freezeRow struct {
	client.Freeze
	State, Refuses, Scope string
	From, Until           *moment
	// Release is nil unless the user has the right to.
	Release *link
}

func (v *visit) freezes() error {
	freezes, err := v.db.Freezes(v.ctx)
	if err != nil {
		return err
	}
	rows := make([]freezeRow, len(freezes))
	for i, f := range freezes {
		rows[i] = freezeRow{Freeze: f, State: view.FreezeState(f), Scope: view.FreezeScope(f), Refuses: view.Chosen(f.Filter, v.show), From: v.moment(f.At), Until: v.moment(f.Expires)}
		if !f.Partial && v.mayRewind(f.Spans) {
			rows[i].Release = new(v.Carry("freezes/release").With("name", text.Value(f.Name)).With("which", strconv.FormatInt(int64(f.Added), 10)))
		}
	}
	err = v.add("freezeList", map[string]any{"Rows": rows, "Whole": v.mayRewind([]client.Span{client.All()}), "Longer": v.Param("longer") != ""})
	added := slices.IndexFunc(freezes, func(f client.Freeze) bool { return f.Name == v.Param("added") })
	if err != nil || added < 0 {
		return err
	}
	return v.section("freezeDoubt", "Checking that those writers exist", func() (any, error) {
		return view.FreezeDoubt(v.ctx, v.db, freezes[added].Spans, freezes[added].Filter), nil
	})
}

// freeze shows the list even if the form is refused, since someone may need to see what is frozen, or release it.
func (v *visit) freeze() error {
	err := v.addFreeze()
	if relay := route.TicketRelayOf(v.ctx); relay != nil && relay.Issued != 0 { // which a listing would void
		return err
	}
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		_ = v.freezes()
	}
	return err
}

func (v *visit) addFreeze() error {
	spans, err := v.chosenSpans()
	if err != nil {
		return err
	}
	filter, err := v.writers()
	if err != nil {
		return err
	}
	// A field that was left empty must not stop the good writers too.
	if everyone := v.Param("everyone") != ""; everyone != filter.Empty() {
		return mistakef("either say whose writes to refuse, or tick “Every writer”")
	}
	length, err := when.ParseDuration(v.Param("for"))
	if err != nil {
		return mistakef("%v", err)
	}
	f, err := v.db.Freeze(v.ctx, strings.TrimSpace(v.Param("name")), spans, filter, length)
	if err != nil {
		return err
	}
	list := v.Carry("freezes").With("added", f.Name)
	if now, err := v.db.Clock(v.ctx); err == nil && f.Expires > now.Add(length+time.Second) {
		list = list.With("longer", "1")
	}
	v.redirect(list)
	return nil
}

func (v *visit) unfreeze() error {
	name, err := v.bytes("name")
	if err != nil {
		return err
	}
	added, err := strconv.ParseInt(v.Param("which"), 10, 64)
	if err != nil && v.Param("which") != "" {
		return mistakef("release a freeze from the list of freezes")
	}
	if err = v.db.UnfreezeIf(v.ctx, string(name), client.Timestamp(added)); err == nil {
		v.redirect(v.Carry("freezes"))
	} else if errors.Is(err, client.ErrNotFound) && added != 0 {
		return &client.Error{Kind: client.ErrNotFound, Message: "the freeze that the page showed has ended already; any later one of that name still holds"}
	}
	return err
}
