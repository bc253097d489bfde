package backend

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// firstWrite writes through a link to the folder "a share", on a machine whose tables list that as given, with MOUNT for its path.
func firstWrite(t *testing.T, wanted, atStart, now string) (wrote bool, _ error) {
	dir := resolve(t.TempDir())
	table := func(name, text string) string {
		must(0, os.WriteFile(dir+name, []byte(strings.ReplaceAll(text, "MOUNT", dir+`/a\040share`)), 0o600))
		return dir + name
	}
	must(0, errors.Join(os.Mkdir(dir+"/a share", 0o700), os.Symlink("a share", dir+"/link")))
	store := folder{root: dir + "/link", below: "billing", mounts: newMounts(table("/fstab", wanted), table("/mounts", atStart))}
	table("/mounts", now)
	err := object.Put(t.Context(), store, "claims/1", nil)
	return len(must(os.ReadDir(dir+"/a share"))) > 0, err
}

func TestAFirstWriteIsRefusedWhereAShareShouldBeMounted(t *testing.T) {
	const share = "/dev/sda1 / ext4 defaults 0 1\nnas:/backups MOUNT nfs defaults 0 0\n"
	for _, c := range []struct {
		wanted, atStart, now string
		refused              bool
	}{
		{wanted: share, refused: true},
		{wanted: share, atStart: share, now: share, refused: true}, // bound to itself
		{atStart: share, refused: true},
		{atStart: share, now: share},
		{wanted: "#nas:/backups MOUNT nfs\nnas:/other MOUNTs nfs\n/srv MOUNT none bind\n\n"},
	} {
		if wrote, err := firstWrite(t, c.wanted, c.atStart, c.now); wrote == c.refused || errors.Is(err, fs.ErrPermission) != c.refused {
			t.Errorf("%+v: wrote %v, with %v", c, wrote, err)
		}
	}
	// The link stands for a share that is mounted below a disk which is absent. Nothing is written through it.
	dir := t.TempDir()
	must(0, errors.Join(os.Symlink("/dev", dir+"/share"), os.WriteFile(dir+"/fstab", []byte("/dev/xvdb "+dir+" auto nofail"), 0o600)))
	if err := newMounts(dir+"/fstab", "").check(dir + "/share/billing"); err != nil {
		t.Errorf("a share that is mounted gave %v", err)
	}
}

func TestAShareThatNoTableListsPassesForAPlainFolder(t *testing.T) {
	wrote, verdict := firstWrite(t, "", "", "")
	if wrote {
		verdict = errors.New("the bare mount point took the file")
	}
	knownbug.Shows(t, "took the file", verdict)
}
