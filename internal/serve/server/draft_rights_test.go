//go:build integration

package server_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestRightsOfFixes(t *testing.T) {
	usesProcesses(t)
	ctx, certs := t.Context(), filepath.Join(t.TempDir(), "certs")
	ebb(t, nil, 0, "certs", "--dir", certs)
	trust, err := transport.ClientTLS(filepath.Join(certs, "ca.crt"))
	check(t, err)
	rootToken, err := os.ReadFile(filepath.Join(certs, "root.token"))
	check(t, err)
	admin := transport.Config{TLS: trust, Token: strings.TrimSpace(string(rootToken))}
	cluster := devtest.Start(t, devcluster.Options{
		Settings: &pb.Settings{AlwaysLeave: [][]byte{[]byte("outbox/")}, NoCounters: true},
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, "node")} },
		Admin:    admin,
	})
	login := func(token string) *client.Client {
		return open(t, client.Options{Endpoints: cluster.Endpoints(), TLS: trust, Token: token, Timeout: time.Minute})
	}
	root := login(admin.Token)
	user := func(name string, rights []client.Right, prefixes ...string) *client.Client {
		u, token := client.User{Name: name}, client.NewToken()
		for _, prefix := range prefixes {
			u.Grants = append(u.Grants, client.Grant{Prefix: []byte(prefix), Rights: rights})
		}
		check(t, root.PutUser(ctx, u, token))
		return login(token)
	}
	draftOf := func(c *client.Client, keys ...string) *client.Draft {
		now, err := root.Now(ctx)
		check(t, err)
		d := c.Fixes().Draft()
		for _, key := range keys {
			check(t, d.Append(client.DraftTxn{ReadAt: now, Writes: []client.Write{client.Put([]byte(key), []byte("1"))}}))
		}
		return d
	}
	toFix := []client.Right{client.CanReadHistory, client.CanWrite, client.CanRewind}

	t.Run("a stored draft needs rights over the keys that it leaves", func(t *testing.T) {
		stored, err := root.Fixes().Preview(ctx, client.FixPlan{Draft: draftOf(root, "account/1", "outbox/1", "posting/1")})
		check(t, err)
		defer stored.Close()
		limited, plan := user("limited", toFix, "account/", "posting/"), stored.Plan
		plan.Spans = []client.Span{client.Prefix([]byte("account/")), client.Prefix([]byte("posting/"))}
		_, previewing := limited.Fixes().Preview(ctx, plan)
		_, listing := limited.Fixes().PlanChanges(ctx, plan, client.FixChangeOptions{}).Collect()
		_, starting := limited.Fixes().Start(ctx, plan)
		for _, err := range []error{previewing, listing, starting} {
			if !errors.Is(err, client.ErrDenied) || strings.Contains(err.Error(), "outbox") {
				t.Errorf("got %v, want a denial that names no key", err)
			}
		}
		fix, err := root.Fixes().Run(ctx, stored.Plan)
		check(t, err)
		if seen, err := limited.GetRewind(ctx, fix.ID); err != nil || seen.Fix.Plan.Stored == stored.Plan.Stored {
			t.Errorf("a part of the record is %+v, %v", seen.Fix, err)
		}
	})

	t.Run("a draft needs none over the keys between its own", func(t *testing.T) {
		var tenants, keys []string
		for i := range 250 {
			tenants, keys = append(tenants, fmt.Sprintf("tenant/%04d/", 2*i)), append(keys, fmt.Sprintf("tenant/%04d/plan", 2*i))
		}
		reader := user("reader", toFix[:1], tenants...)
		preview, err := reader.Fixes().Preview(ctx, client.FixPlan{Draft: draftOf(reader, keys...)})
		check(t, err)
		preview.Close()
		support := user("support", toFix, tenants...)
		fix, err := support.Fixes().Run(ctx, client.FixPlan{Draft: draftOf(support, keys...)})
		check(t, err)
		if preview.Account.Fixed != 250 || fix.Fix.Account.Fixed != 250 {
			t.Errorf("the preview has %+v, and the fix %+v", preview.Account, fix.Fix.Account)
		}
	})

	t.Run("a revert needs only the right to rewind", func(t *testing.T) {
		before, err := root.Put(ctx, []byte("invoice/1"), []byte("1"))
		check(t, err)
		_, err = root.WithTag("bad").Put(ctx, []byte("invoice/1"), []byte("2"))
		check(t, err)
		fix, err := user("robot", toFix[2:], "invoice/").Fixes().Run(ctx, client.FixPlan{
			Spans: []client.Span{client.Prefix([]byte("invoice/"))}, To: before, Filter: client.Filter{Tags: []string{"bad"}}, Revert: new(client.Revert),
		})
		if err != nil || fix.Fix.Account.Fixed != 1 {
			t.Errorf("got %+v, %v", fix.Fix, err)
		}
	})
}
