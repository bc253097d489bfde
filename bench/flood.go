//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// The flooded load is one user's steady load, alone and then beside another's closed loop.
// The accompanied load is one user's open loop near the peak, alone and then beside another's light load.
const flooded, accompanied = "flooded", "accompanied"

func (r *rig) requireLogins(options *devcluster.Options) (err error) {
	certs := filepath.Join(options.Dir, "certs")
	if err := auth.Issue(certs, nil); err != nil {
		return err
	}
	token, tokenErr := os.ReadFile(filepath.Join(certs, auth.TokenFile))
	r.login.Token = strings.TrimSpace(string(token))
	r.login.TLS, err = transport.ClientTLS(filepath.Join(certs, auth.CAFile))
	options.Admin = r.login
	options.NodeArgs = func(int) []string { return []string{"--certs", filepath.Join(certs, auth.NodeDir)} }
	return errors.Join(tokenErr, err)
}

func (r *rig) flooded(ctx context.Context, what string, mix traffic.Mix) error {
	return r.withSecondUser(ctx, what, mix, r.Flooded)
}

func (r *rig) accompanied(ctx context.Context, what string, mix traffic.Mix) error {
	return r.withSecondUser(ctx, what, mix, r.Accompanied)
}

type loadOfTwo func(ctx context.Context, what string, mix traffic.Mix, rate float64, callers int, connect func(int) (traffic.Server, func(), error)) error

func (r *rig) withSecondUser(ctx context.Context, what string, mix traffic.Mix, load loadOfTwo) error {
	admin, closeAdmin, err := r.open(1)
	if err != nil {
		return err
	}
	defer closeAdmin()
	root, token := r.login.Token, client.NewToken()
	flooder := client.User{Name: "flooder", Grants: []client.Grant{{Rights: []client.Right{client.CanReadHistory, client.CanWrite}}}}
	if err := admin[0].PutUser(ctx, flooder, token); err != nil {
		return err
	}
	r.Count = nil // the meter does not log in
	return load(ctx, what, mix, r.options.rate*float64(r.kind.nodes), r.options.callers, func(clients int) (traffic.Server, func(), error) {
		r.login.Token = token
		defer func() { r.login.Token = root }()
		return r.own(clients)
	})
}
