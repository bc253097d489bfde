package devtest

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// Secure gives a cluster's options TLS and logins, with root as its Admin, and returns the path of the CA's certificate.
func Secure(t testing.TB, options *devcluster.Options) (caFile string) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "certs")
	caFile = filepath.Join(dir, auth.CAFile)
	issueErr := auth.Issue(dir, []string{"127.0.0.1"})
	token, tokenErr := os.ReadFile(filepath.Join(dir, auth.TokenFile))
	trust, trustErr := transport.ClientTLS(caFile)
	if err := cmp.Or(issueErr, tokenErr, trustErr); err != nil {
		t.Fatal(err)
	}
	options.Admin = transport.Config{TLS: trust, Token: strings.TrimSpace(string(token))}
	options.NodeArgs = func(int) []string { return []string{"--certs", filepath.Join(dir, auth.NodeDir)} }
	return caFile
}
