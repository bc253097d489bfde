package cli

import (
	"context"
	"fmt"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// restore is ebb init --restore.
func (a adminCommands) restore(ctx context.Context, url string, at timeFlag, init client.InitOptions) (err error) {
	opts := client.RestoreOptions{InitOptions: init, AtIsDate: when.IsDated(at.typed) || when.IsAge(at.typed)}
	if at.given() && !when.IsNow(at.typed) {
		// There is no cluster yet to ask the time of.
		if opts.At, err = a.parseInstant(at, a.began); err != nil {
			return err
		}
	}
	progress, set := a.following("Reading the backup")
	opts.Progress = func(r client.Restored) {
		if r.Trouble != "" {
			set("Restoring is held up: " + r.Trouble)
		} else if r.Replicas > 0 {
			set(fmt.Sprintf("Restoring as of %d: %s of %s, %s read", r.At, text.Number(r.ReplicasDone), text.Count(r.Replicas, "replica"), text.Bytes(r.Bytes)))
		}
	}
	restored, err := a.client.Restore(ctx, url, opts)
	if progress.stop(); err != nil {
		return err
	}
	a.done()
	nodes, err := a.client.Nodes(ctx)
	if err != nil {
		return err
	}
	defer a.offerToAdvance(ctx, []client.Span{client.All()})
	if len(nodes) == 1 {
		defer a.explainOneNode(init.Settings.SingleNode)
	}
	defer a.noteSuspendedUsers(ctx)
	if a.json {
		return a.printJSON(object{"nodes": len(nodes), "at": restored.At, "from": restored.From, "users_at": restored.UsersAt, "bytes": restored.Bytes})
	}
	a.printf("The cluster is ready, with %s.\n  data as of    %s\n  history from  %s\n  users as of   %s",
		text.Count(len(nodes), "node"), a.describe(restored.At), a.describe(restored.From), a.describe(restored.UsersAt))
	a.notef("A pin keeps that history, and all that follows, for a week. To free its room sooner: %s\n"+
		"This cluster takes no backups until you start them, to a new URL.", a.command("pin", "release", meta.RestorePin))
	return nil
}

func (a adminCommands) noteSuspendedUsers(ctx context.Context) {
	status, _ := a.client.Status(ctx) // the restore has succeeded, and ebb status goes on saying this
	for _, p := range status.Problems {
		if p.Kind == "users_suspended" {
			a.notef("Users are suspended: %s.", p.Message)
		}
	}
}
