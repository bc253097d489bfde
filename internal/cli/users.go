package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

func init() { register(groupCluster, usersCommand) }

const rightsHelp = `Rights are held over key prefixes:

  read     current values
  history  read, and also reads as of a time, history, diff, activity, previews and pins
  write    put, delete and add; adds and a transaction's conditions also need read
  rewind   rewind, undo, cancel and freeze; ebb rewind shows a preview first, which needs history
  erase    erase keys and all their history, for good
  audit    read the audit log, if granted over --all
  admin    all of those, and split; with --all, also users, nodes, settings and status`

const limitHelp = `Limit a user's requests a second at each node, or with none remove the limit.

Each get, write, transaction and page of a scan counts as one. Those over the rate wait,
and are refused as overloaded if their time runs out. Without any limit, a busy node
already holds back the users who ask for the most.`

func usersCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "users",
		Short: "List users, and manage their tokens and rights",
		Long:  "List users, and manage their tokens and rights. They are enforced by nodes that run with --certs.\n\n" + rightsHelp,
		Example: `  ebb users add billing > billing.token
  ebb users grant billing read,write --prefix invoice/ --prefix account/
  ebb users`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			users, err := a.client.Users(ctx)
			if err != nil {
				return err
			}
			return a.admin().printUsers(users...)
		}),
	}
	cmd.AddCommand(
		&cobra.Command{
			Use: "add NAME", Short: "Add a user with no rights, and print its token",
			Example: "  ebb users add billing > billing.token", Args: arguments(1, 1), RunE: a.named(a.admin().addUser),
		},
		&cobra.Command{
			Use: "token NAME", Short: "Replace a user's token, and print the new one",
			Example: "  ebb users token billing > billing.token", Args: arguments(1, 1), RunE: a.named(a.admin().replaceToken),
		},
		&cobra.Command{
			Use: "remove NAME", Short: "Remove a user",
			Example: "  ebb users remove billing", Args: arguments(1, 1), RunE: a.named(a.admin().removeUser),
		},
		a.admin().rightsCommand("grant", "Give a user rights over prefixes", (*client.Client).Grant),
		a.admin().rightsCommand("revoke", "Take back rights that were granted over these same prefixes", (*client.Client).Revoke),
		&cobra.Command{
			Use: "limit NAME RATE", Short: "Limit a user's requests a second at each node", Long: limitHelp,
			Example: "  ebb users limit reports 2000\n  ebb users limit reports none", Args: arguments(2, 2), RunE: a.named(a.admin().limitUser),
		},
	)
	return cmd
}

// findUser only saves printing a token that would be refused. The change itself checks again.
func (a adminCommands) findUser(ctx context.Context, name string) error {
	users, err := a.client.Users(ctx)
	if err != nil || slices.ContainsFunc(users, func(u client.User) bool { return u.Name == name }) {
		return err
	}
	return exitf(exitNotFound, "there is no user %q; ebb users lists them", name)
}

func (a adminCommands) addUser(ctx context.Context, args []string) error {
	if err := a.findUser(ctx, args[0]); err == nil {
		return usagef("the user %q exists; for a new token, type %s", args[0], a.commandOn(args[0], "users", "token"))
	} else if exitCode(err) != exitNotFound {
		return err
	}
	return a.issueToken(args[0], func(token string) error { return a.client.AddUser(ctx, client.User{Name: args[0]}, token) })
}

func (a adminCommands) replaceToken(ctx context.Context, args []string) error {
	if err := a.findUser(ctx, args[0]); err != nil {
		return err
	}
	return a.issueToken(args[0], func(token string) error { return a.client.SetToken(ctx, args[0], token) })
}

// issueToken prints a token before it puts it in force, so that a token in force is never lost.
func (a adminCommands) issueToken(name string, enforce func(token string) error) error {
	token := client.NewToken()
	if a.json {
		_ = a.printJSON(map[string]string{"name": name, "token": token}) // the error sticks
	} else {
		a.printf("%s", token)
	}
	if err := a.deliver(); err != nil {
		return exitf(exitFailure, "the new token could not be printed, so nothing was changed: %w", err)
	}
	if err := enforce(token); errors.Is(err, client.ErrUnknownOutcome) {
		return fmt.Errorf("%w\nKeep the token that was printed, which may be in force", err)
	} else if err != nil {
		return fmt.Errorf("%w\nThe token that was printed is not in force", err)
	}
	a.done()
	if !a.json {
		a.notef("Keep this token: the cluster stores only its hash, and cannot show it again.")
	}
	return nil
}

func (a adminCommands) removeUser(ctx context.Context, args []string) error {
	if err := a.client.DropUser(ctx, args[0]); err != nil {
		return err
	}
	a.done()
	if a.json {
		return a.printJSON(map[string]string{"name": args[0]})
	}
	a.printf("Removed %s.", text.Value(args[0]))
	return nil
}

func (a adminCommands) limitUser(ctx context.Context, args []string) error {
	rate, err := strconv.ParseUint(args[1], 10, 32)
	if args[1] != "none" && (err != nil || rate == 0) {
		return usagef("%q is not a rate; type a whole number of requests a second from 1 to %d, or none", args[1], uint32(math.MaxUint32))
	}
	user, err := a.client.SetRate(ctx, args[0], uint32(rate))
	if err != nil {
		return err
	}
	a.done()
	return a.printUsers(user)
}

// rightsChange is a client's Grant or Revoke.
type rightsChange func(c *client.Client, ctx context.Context, name string, grants ...client.Grant) (client.User, error)

func (a adminCommands) rightsCommand(verb, short string, change rightsChange) *cobra.Command {
	var prefixes []string
	var all bool
	cmd := &cobra.Command{
		Use: verb + " NAME RIGHTS", Short: short, Long: short + ".\n\n" + rightsHelp,
		Example: "  ebb users " + verb + " support history,rewind --prefix invoice/\n  ebb users " + verb + " ops admin --all",
		Args:    arguments(2, 2),
		RunE: a.named(func(ctx context.Context, args []string) error {
			over, err := a.bytesOfAll(prefixes)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(over, func(prefix []byte) bool { return len(prefix) == 0 }) {
				return usagef("--prefix is empty; for every key, type --all")
			}
			if all {
				over = append(over, nil)
			}
			return a.changeRights(ctx, args[0], args[1], over, change)
		}),
	}
	cmd.Flags().StringArrayVar(&prefixes, "prefix", nil, "the keys that start with `P`; may be repeated")
	cmd.Flags().BoolVar(&all, "all", false, "every key")
	cmd.MarkFlagsOneRequired("prefix", "all")
	return cmd
}

func (a adminCommands) changeRights(ctx context.Context, name, rights string, prefixes [][]byte, change rightsChange) error {
	var parsed []client.Right
	for word := range strings.SplitSeq(rights, ",") {
		right, err := client.ParseRight(word)
		if err != nil {
			return usagef("%w", err)
		}
		parsed = append(parsed, right)
	}
	var grants []client.Grant
	for _, prefix := range prefixes {
		grants = append(grants, client.Grant{Prefix: prefix, Rights: parsed})
	}
	user, err := change(a.client, ctx, name, grants...)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid) {
		return fmt.Errorf("%w; ebb users lists the users and their grants", err)
	} else if err != nil {
		return err
	}
	a.done()
	return a.printUsers(user)
}

func prefixName(prefix []byte) string {
	if len(prefix) == 0 {
		return "every key"
	}
	return "prefix " + text.Value(prefix)
}

func rightNames(g client.Grant) []string {
	names := make([]string, len(g.Rights))
	for i, right := range g.Rights {
		names[i] = right.String()
	}
	return names
}

func (a adminCommands) printUsers(users ...client.User) error {
	if a.json {
		return a.printUsersJSON(users)
	}
	t := a.table("USER", "RIGHTS", "OVER")
	defer t.flush()
	for _, user := range users {
		if len(user.Grants) == 0 {
			t.row(text.Value(user.Name), "none")
		}
		for _, g := range user.Grants {
			t.row(text.Value(user.Name), strings.Join(rightNames(g), ","), prefixName(g.Prefix))
		}
		if user.Rate > 0 {
			t.row(text.Value(user.Name), fmt.Sprintf("at most %d requests a second", user.Rate), "each node")
		}
	}
	return nil
}

func (a adminCommands) printUsersJSON(users []client.User) error {
	for _, user := range users {
		grants := []map[string]any{}
		for _, g := range user.Grants {
			grant := map[string]any{"rights": rightNames(g), "prefix": string(g.Prefix)}
			if !utf8.Valid(g.Prefix) {
				grant = map[string]any{"rights": rightNames(g), "prefix_base64": g.Prefix}
			}
			grants = append(grants, grant)
		}
		line := map[string]any{"name": user.Name, "grants": grants}
		if user.Rate > 0 {
			line["rate"] = user.Rate
		}
		if err := a.printJSON(line); err != nil {
			return err
		}
	}
	return nil
}
