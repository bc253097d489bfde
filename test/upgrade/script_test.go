//go:build integration

package upgrade

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The operator's command asks this test to upgrade a node, and fails at the second. The script's next run must go on from there.
// One run is given the exact build, and the other only its release.
func TestRollingUpgradeScript(t *testing.T) {
	s := startRelease(t, release6, nodes)
	var build struct{ Version string }
	check(t, json.Unmarshal([]byte(s.next.run("version", "--json")), &build))
	var upgraded []int
	run := func(version string, failAt int) error {
		cmd := exec.CommandContext(t.Context(), "../../deploy/rolling-upgrade", version, "sh", "-c", `echo "asked for $0"; read -r code; exit "$code"`)
		cmd.Env, cmd.Stderr = append(os.Environ(), "EBB="+s.old.path, "EBB_ENDPOINTS="+strings.Join(s.Endpoints(), ",")), t.Output()
		in, err := cmd.StdinPipe()
		check(t, err)
		out, err := cmd.StdoutPipe()
		check(t, err)
		check(t, cmd.Start())
		for lines := bufio.NewScanner(out); lines.Scan(); {
			address, asked := strings.CutPrefix(lines.Text(), "asked for ")
			if asked && len(upgraded) == failAt {
				fmt.Fprintln(in, 1)
			} else if asked {
				upgraded = append(upgraded, slices.Index(s.Endpoints(), address))
				s.restartWith(s.next, upgraded[len(upgraded)-1])
				fmt.Fprintln(in, 0)
			}
		}
		return cmd.Wait()
	}
	if err := run(build.Version, 1); err == nil || len(upgraded) != 1 {
		t.Fatalf("after a failure at the second node, the script ends with %v, having upgraded %v", err, upgraded)
	}
	release, _, _ := strings.Cut(build.Version, "-")
	check(t, run(release, -1))
	if slices.Sort(upgraded); !slices.Equal(upgraded, []int{0, 1, 2}) {
		t.Errorf("it upgraded %v", upgraded)
	}
	s.next.awaitHealth(newest)
}
