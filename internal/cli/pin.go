package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, pinCommand) }

func pinCommand(a *app) *cobra.Command {
	listPins := a.connected(func(ctx context.Context, _ []string) error { return a.listPins(ctx) })
	cmd := &cobra.Command{
		Use:   "pin",
		Short: "Hold history past the retention window, or list the holds",
		Example: `  ebb pin add INC-88 --prefix invoice/ --at 14:00 --for 3d
  ebb pin
  ebb pin release INC-88`,
		Args: arguments(0, 0),
		RunE: listPins,
	}
	cmd.AddCommand(pinAddCommand(a), &cobra.Command{
		Use: "list", Short: "List the pins", Example: "  ebb pin list", Args: arguments(0, 0), RunE: listPins,
	}, releaseCommand(a, "pin", "Let the history that a pin holds expire", (*client.Client).Unpin))
	return cmd
}

func pinAddCommand(a *app) *cobra.Command {
	var selected spanFlags
	var from timeFlag
	ttl := durationFlag(7 * 24 * time.Hour)
	cmd := &cobra.Command{
		Use:   "add NAME [SPANS]",
		Short: "Keep history readable from a time onward",
		Long: `Keep the history of some spans, by default all, readable from time T onward, until the pin expires
or is released. Pinned history takes disk space.

Adding the same name again extends the pin, by default over the spans that it has. It never starts later,
ends sooner or loses a key. To hold less, add a pin under another name and release this one.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb pin add INC-88
  ebb pin add INC-88 --prefix invoice/ --at 14:00 --for 3d`,
		Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) error {
			spans, err := a.spansToPin(ctx, args[0], &selected)
			if err != nil {
				return err
			}
			at, err := a.fixedInstant(ctx, from)
			if err != nil {
				return err
			}
			pin, err := a.client.Pin(ctx, args[0], spans, at, time.Duration(ttl))
			if err != nil {
				return err
			}
			a.done()
			if a.json {
				return a.printJSON(result.PinOf(pin))
			}
			from := pin.At
			if policy, err := a.client.Policy(ctx); err == nil { // there is no history from before the cluster began
				from = max(from, policy.Began)
			}
			until := "it is released"
			if pin.Expires != 0 {
				until = a.describe(pin.Expires)
			}
			a.printf("Pinned %s\n  from  %s\n  until %s", view.Spans(pin.Spans, len(pin.Spans)), a.describe(from), until)
			a.printf("To release it: %s", a.commandOn(pin.Name, "pin", "release"))
			return nil
		}),
	}
	selected.add(cmd)
	from.add(cmd, "at", "the earliest time `T` to keep (default the earliest that is readable)")
	cmd.Flags().Var(&ttl, "for", "how long the pin lasts")
	return cmd
}

// spansToPin returns the spans selected, or else those of the pin that is being renewed, or else all.
func (a *app) spansToPin(ctx context.Context, name string, selected *spanFlags) ([]client.Span, error) {
	if !selected.all && !selected.some() {
		policy, err := a.client.Policy(ctx)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(policy.Pins, func(p client.Pin) bool { return p.Name == name }); i >= 0 {
			return policy.Pins[i].Spans, nil
		}
	}
	return a.spansOrAll(selected)
}

func (a *app) listPins(ctx context.Context) error {
	policy, err := a.client.Policy(ctx)
	if err != nil {
		return err
	}
	a.admin().noteIfStale(policy)
	if len(policy.Pins) == 0 {
		a.notef("There are no pins.")
		return nil
	}
	return printAll(a, policy.Pins, result.PinOf, []any{"NAME", "FROM", "EXPIRES", "OWNER", "SPANS"}, func(p client.Pin) []any {
		expires := "never"
		if p.Expires != 0 {
			expires = a.showSecond(p.Expires)
		}
		return []any{text.Value(p.Name), a.showTime(policy.HeldFrom(p)), expires, cmp.Or(p.Owner, "-"), view.PinScope(p)}
	})
}
