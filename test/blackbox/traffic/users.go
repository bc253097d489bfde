package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// In a cluster with logins, these users join in. Each also tries what it has no right to.
const (
	// clerk reads the present and writes. Its reads across ranges rest on permits.
	clerk = "blackbox-clerk"
	// support reads the past and rewinds.
	support = "blackbox-support"
	// neighbour may do all that, but only to the keys below fence.
	neighbour = "blackbox-neighbour"
	// leaver is added and removed before each round, and keeps its connections.
	leaver = "blackbox-leaver"

	fence record.Key = 10
)

var allRights = []client.Right{client.CanReadHistory, client.CanWrite, client.CanRewind}

func (t *Traffic) hasLogins() bool { return t.Client.Token != "" }

func (t *Traffic) hireUsers(ctx context.Context) error {
	if _, err := t.addUser(ctx, managed, grantOf(t.Space.Prefix)); err != nil || !t.hasLogins() {
		return err
	}
	prefix, belowFence := []byte(t.Space.Prefix), t.Space.key(0)
	for _, u := range []struct {
		name  string
		grant client.Grant
		acts  []func(*worker)
	}{
		{clerk, client.Grant{Prefix: prefix, Rights: []client.Right{client.CanRead, client.CanWrite}},
			[]func(*worker){(*worker).bill, (*worker).bill, (*worker).pry}},
		{support, client.Grant{Prefix: prefix, Rights: []client.Right{client.CanReadHistory, client.CanRewind}},
			[]func(*worker){(*worker).investigate, (*worker).meddle}},
		{neighbour, client.Grant{Prefix: belowFence[:len(belowFence)-1], Rights: allRights},
			[]func(*worker){(*worker).overreach}},
	} {
		token, err := t.addUser(ctx, u.name, u.grant)
		if err != nil {
			return err
		}
		// Each act has a client to itself, so that none holds a permit that another was given.
		for _, act := range u.acts {
			c, err := t.connect(u.name, token)
			if err != nil {
				return err
			}
			t.users = append(t.users, c)
			t.hire(c, len(t.users)%teams, act, t.pace())
			if err := t.awaitLogin(ctx, c, true); err != nil {
				return err
			}
		}
	}
	t.hire(nil, teams-1, (*worker).comeBack, t.pace())
	return nil
}

func (t *Traffic) addUser(ctx context.Context, name string, grant client.Grant) (token string, err error) {
	token = client.NewToken()
	return token, insist(ctx, "adding a user", func(ctx context.Context) error {
		return t.admin().PutUser(ctx, client.User{Name: name, Grants: []client.Grant{grant}}, token)
	})
}

// awaitLogin waits until each node lets a user in, or until each keeps it out.
func (t *Traffic) awaitLogin(ctx context.Context, c *connection, wanted bool) error {
	for _, address := range t.Client.Endpoints {
		if err := insist(ctx, fmt.Sprintf("waiting for %s to hear of %s", address, c.user), func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err := c.native.Hello(ctx, address)
			if wanted && err == nil || !wanted && errors.Is(err, client.ErrUnauthenticated) {
				return nil
			}
			return fmt.Errorf("%w: it answers %s", client.ErrUnavailable, fmt.Sprint(err))
		}); err != nil {
			return err
		}
	}
	return nil
}

// revoke logs the leaver in at every node, and then removes it.
func (t *Traffic) revoke(ctx context.Context) error {
	if !t.hasLogins() {
		return nil
	}
	token, err := t.addUser(ctx, leaver, client.Grant{Prefix: []byte(t.Space.Prefix), Rights: allRights})
	if err != nil {
		return err
	}
	c, err := t.connect(leaver, token)
	if err != nil {
		return err
	}
	if t.revoked != nil {
		_ = t.revoked.close()
	}
	t.revoked = c
	if err := t.awaitLogin(ctx, c, true); err != nil {
		return err
	}
	if err := insist(ctx, "removing a user", func(ctx context.Context) error {
		if err := t.admin().DropUser(ctx, leaver); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	}); err != nil {
		return err
	}
	return t.awaitLogin(ctx, c, false)
}

func (t *Traffic) dropUsers(ctx context.Context) {
	for _, name := range []string{managed, clerk, support, neighbour, leaver} {
		_ = t.admin().DropUser(ctx, name) // `ebb users` lists any that are left
	}
}

// bill does what a clerk may.
func (w *worker) bill() {
	switch group := w.groupOf(w.team); w.rand.IntN(5) {
	case 0:
		w.readThenWrite(group)
	case 1:
		w.jostle()
	case 2:
		w.transfer(group)
	default:
		w.call(w.someRead(group), w.door.read)
	}
}

// investigate does what support may.
func (w *worker) investigate() {
	switch group := w.groupOf(w.team); {
	case w.oneIn(40):
		w.rewind(w.someRewind())
	case w.oneIn(3):
		w.lookAround(group)
	default:
		w.readPast(group)
	}
}

func (w *worker) trespass(op *record.Op, send sender) {
	op.Forbidden = true
	w.call(op, send)
}

// pry asks for the past of a group, or to rewind it.
func (w *worker) pry() { w.pryInto(w.groupOf(w.team), 0) }

func (w *worker) pryInto(span record.Span, earliest record.Timestamp) {
	op := w.newOp(record.Scan, span)
	switch at := max(w.past(op), earliest); w.rand.IntN(4) {
	case 0:
		op.AsOf = at
		w.trespass(op, w.door.read)
	case 1:
		op.Kind, op.Spans, op.AsOf = record.History, []record.Span{record.One(span.To - 1)}, at
		w.trespass(op, w.native.history)
	case 2:
		op.Kind, op.Since, op.AsOf = record.Diff, at, max(at, w.latest())+1
		w.trespass(op, w.native.diff)
	default:
		op.Kind, op.Since = record.Rewind, at
		w.trespass(op, w.native.rewind)
	}
}

// meddle writes.
func (w *worker) meddle() { w.trespass(w.someWrite(w.groupOf(w.team)), w.door.txn) }

// overreach names keys on both sides of the fence, and must be refused whole.
func (w *worker) overreach() {
	across := record.Span{From: fence - 1, To: fence + 1}
	switch w.rand.IntN(3) {
	case 0:
		w.trespass(w.newOp(record.Scan, across), w.door.read)
	case 1:
		op := w.newTxn(across)
		op.Then = w.puts(op, true, []record.Span{record.One(fence - 1), record.One(fence)})
		w.trespass(op, w.door.txn)
	default:
		// A split at the fence makes one range's share allowed. The round's pin keeps that from being refused as too old.
		w.pryInto(across, w.round.Start)
	}
}

// comeBack reads or writes as the user who has been removed.
func (w *worker) comeBack() {
	if w.connection = w.revoked; w.oneIn(2) {
		w.meddle()
	} else {
		w.trespass(w.someRead(w.groupOf(w.team)), w.door.read)
	}
}
