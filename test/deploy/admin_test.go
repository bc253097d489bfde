package deploy

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// admin runs ebb as root, with the credentials that `ebb certs` has put in a folder.
type admin struct {
	t         *testing.T
	certs     string
	endpoints []string
}

func (a admin) try(args ...string) (string, error) {
	cmd := exec.CommandContext(a.t.Context(), devtest.Binary(a.t), args...)
	cmd.Env = []string{
		"EBB_ENDPOINTS=" + strings.Join(a.endpoints, ","),
		"EBB_CA=" + filepath.Join(a.certs, "ca.crt"),
		"EBB_TOKEN_FILE=" + filepath.Join(a.certs, "root.token"),
	}
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("ebb %q: %w\n%s%s", args, err, out, &stderr)
	}
	return string(out), nil
}

func (a admin) run(args ...string) string {
	a.t.Helper()
	out, err := a.try(args...)
	check(a.t, err)
	return out
}

// await repeats a command until it succeeds.
func (a admin) await(args ...string) {
	a.t.Helper()
	eventually(a.t, func() error {
		_, err := a.try(args...)
		return err
	})
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	err := try()
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(100 * time.Millisecond)
	}
	check(t, err)
}
