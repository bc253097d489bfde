package backend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// mounts tells a share that is away from a plain empty folder, by what the machine expects to have mounted.
// Its zero value expects nothing, and so does a machine that lacks the tables.
type mounts struct {
	// wanted and present are the paths of two tables in the format of fstab.
	wanted, present string
	// atStart has the mount points that were present when the node started.
	atStart []string
}

// newMounts touches no share, since a call to one that is down can hang.
func newMounts(wanted, present string) mounts { return mounts{wanted, present, mountPoints(present)} }

// mountPoints reads a table. It leaves out the root, and the entries that only ask for a folder to be bound.
func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		fields := append(strings.Fields(line), "", "", "", "")
		point, err := strconv.Unquote(`"` + fields[1] + `"`) // a space is written in octal
		if err == nil && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(point) && point != "/" && !strings.Contains(fields[3], "bind") {
			points = append(points, filepath.Clean(point))
		}
	}
	return points
}

// check refuses a folder that lies in a mount point whose file system is away.
func (m mounts) check(dir string) error {
	resolved, present := resolve(dir), mountPoints(m.present)
	holds := func(point string) bool {
		return strings.HasPrefix(dir+"/", point+"/") || strings.HasPrefix(resolved+"/", point+"/")
	}
	for _, point := range m.atStart {
		if holds(point) && !slices.Contains(present, point) {
			return refusal{fmt.Errorf("%s was mounted when the node started, and is not now; mount it, or restart the node if that is meant", point)}
		}
	}
	for _, point := range mountPoints(m.wanted) {
		// systemd's ReadWritePaths binds a bare mount point to itself, so the table of what is present would not tell.
		// It is the folder that counts, since its share may be mounted below a disk that is absent.
		if holds(point) && deviceOf(dir) == deviceOf(filepath.Dir(resolve(point))) {
			return refusal{fmt.Errorf("%s lists %s, which is not mounted", m.wanted, point)}
		}
	}
	return nil
}

// resolve follows the symbolic links in as much of a path as exists.
func resolve(dir string) string {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil || dir == filepath.Dir(dir) {
		return resolved
	}
	return filepath.Join(resolve(filepath.Dir(dir)), filepath.Base(dir))
}

// deviceOf returns the device that holds a folder, or would.
func deviceOf(dir string) any {
	var stat syscall.Stat_t
	for syscall.Stat(dir, &stat) != nil && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
	}
	return stat.Dev // whose type differs between systems
}
