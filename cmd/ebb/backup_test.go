//go:build integration

package main

import (
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// startWithRoot starts nodes that have a folder for backups. The shell has it as $ROOT.
func startWithRoot(t *testing.T, root string, options devcluster.Options) (*shell, *devcluster.Cluster) {
	if !strings.HasPrefix(root, "s3://") {
		if err := object.MarkRoot(root); err != nil {
			t.Fatal(err)
		}
	}
	others := options.NodeArgs
	options.NodeArgs = func(i int) []string {
		if others == nil {
			return []string{"--backup-root", root}
		}
		return append(others(i), "--backup-root", root)
	}
	s, cluster := startWith(t, options)
	s.env = append(s.env, "ROOT="+root)
	return s, cluster
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{SplitKeys: [][]byte{[]byte("m")}})
	s.run("ebb backup").says("takes no backups")
	s.exits(3, "ebb backup list $ROOT/b").says("there is no backup at")
	s.run("ebb settings --retention 3d; ebb put a 1; ebb put x 1")
	s.run("ebb backup run $ROOT/b").says("Wrote a full backup")
	good := s.now()
	s.run("ebb put a 2 --tag bad; ebb del x --tag bad; ebb put y 1")
	damaged := s.now()
	s.run("ebb rewind --all --no-counters --only-tag bad --to %s --yes --reason first; ebb freeze add stop --prefix f/ --for 1h; ebb pin add kept", good)
	s.run("ebb backup run file://$ROOT/b/").says("Wrote an increment")
	s.run("ebb put late 1")
	s.run("ebb backup list $ROOT/b --json").has("increments", "1")
	s.run("ebb backup verify $ROOT/b").says("The backups are sound")
	s.run("ebb status").says("Backup", root+"/b", "idle")

	latest, _ := startWithRoot(t, root, devcluster.Options{Nodes: 4, Unformed: true})
	latest.exits(2, "ebb init --at 14:00").says("--at goes with --restore")
	latest.exits(3, "ebb init --restore $ROOT/other").says("there is no backup at")
	latest.exits(1, "ebb init --restore $ROOT/b --at %s", s.now()).says("holds the moment", "the latest hold")
	latest.exits(1, "ebb init --restore $ROOT/b --at -2d").says("holds the moment")
	latest.run("ebb init --restore $ROOT/b").says("ready, with 4 nodes", "ebb pin release restored")
	latest.exits(1, "ebb init --restore $ROOT/b").says("already initialized", "an earlier restore has finished")
	for _, line := range []string{"ebb history a --json", "ebb history x --json", "ebb scan --all --json --as-of " + damaged} {
		latest.run("%s", line).prints(s.run("%s", line).stdout)
	}
	latest.exits(3, "ebb get late")
	latest.run("ebb retention").says("72h")
	latest.run("ebb pin --json").has("name", "kept restored")
	latest.run("ebb ranges --json | wc -l").prints("2\n")
	latest.exits(1, "ebb put f/1 v").says(`the freeze "stop"`)
	latest.run("ebb freeze release stop; ebb put f/1 v; ebb undo 1 --yes")
	latest.run("ebb get a").prints("2\n")
	latest.exits(1, "ebb backup run $ROOT/b").says("holds the backups of cluster")
	latest.run("ebb backup run $ROOT/next") // its retention reaches back further than its history

	earlier, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	earlier.run("ebb init --restore $ROOT/b --at %s --retention 1h --single-node --json", damaged).has("at", damaged)
	earlier.run("ebb rewinds").says("cancelled")
	earlier.run("ebb rewind --all --no-counters --only-tag bad --to %s --yes --json", good).has("id", "2")
	earlier.run("ebb scan --all --json").has("key", "a x y").has("value", "1 1 1")
}

func TestScheduledBackups(t *testing.T) {
	t.Parallel()
	s, cluster := startWithRoot(t, t.TempDir(), devcluster.Options{})
	s.exits(2, "ebb backup start $ROOT/b --every 1ms").says("from 1 second")
	s.run("ebb put a 1; ebb backup start $ROOT/b --every 1s --full-every 2s --keep 1s").says("every 1s, in full every 2s, kept 1s")
	s.eventually("ls $ROOT/b/manifests | grep . | head -1 >first")
	s.eventually("test ! -e $ROOT/b/manifests/$(cat first) -a ! -e $ROOT/b/data/$(cat first)")
	s.eventually("for node in " + strings.Join(cluster.Endpoints(), " ") + "; do curl -s --noproxy '*' http://$node/metrics; done | grep '^ebb_cluster_backup_age_seconds{url='")
	s.exits(1, "ebb backup run $ROOT/b --keep 1h").says("start it again")
	s.exits(2, "ebb pin release %s", s.run("ebb pin --json").field("name")).says("ebb backup stop")
	s.run("ebb backup stop $ROOT/b; ebb pin").says("There are no pins")
	s.exits(3, "ebb backup stop $ROOT/b")
	s.run("ebb backup verify $ROOT/b")
}

func TestBackupNeedsAFolderThatAllNodesShare(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.exits(2, "ebb backup run %s", t.TempDir()).says("without --backup-root")

	dir := t.TempDir()
	s, _ = startWith(t, devcluster.Options{NodeArgs: func(i int) []string {
		return []string{"--backup-root", dir + "/unmounted", "--backup-root", dir + "/" + strconv.Itoa(min(i, 1))}
	}})
	s.run("mkdir %[1]s/0 %[1]s/1; touch %[1]s/1/.ebb-backups", dir)
	s.exits(2, "ebb backup run %s/elsewhere", dir).says("not a plain path under")
	s.exits(2, "ebb backup start %s/1/b", dir).says("not a plain path under")
	s.exits(1, "ebb backup run %s/unmounted/b", dir).says("the backup root cannot be opened")
}

func TestRestoreHasTheLatestUsers(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	secure := func(options devcluster.Options) *shell {
		ca := devtest.Secure(t, &options)
		s, _ := startWithRoot(t, root, options)
		s.env = append(s.env, "EBB_CA="+ca, "EBB_TOKEN="+options.Admin.Token)
		return s
	}
	s := secure(devcluster.Options{})
	tokens := map[string]string{}
	for _, name := range []string{"stays", "leaves"} {
		tokens[name] = s.run("ebb users add %s --json", name).field("token")
		s.run("ebb users grant %s history,write,rewind --prefix a", name)
	}
	s.run("ebb put a 1; ebb backup run $ROOT/b")
	then := s.run("ebb backup list $ROOT/b --json").field("to")
	s.run("ebb users remove leaves; ebb backup run $ROOT/b")
	for _, command := range []string{"", "run $ROOT/b", "start $ROOT/b", "stop $ROOT/b", "list $ROOT/b", "verify $ROOT/b"} {
		s.exits(1, "EBB_TOKEN=%s ebb backup %s", tokens["stays"], command).says("admin")
	}

	s = secure(devcluster.Options{Unformed: true})
	for _, command := range []string{"backup list", "backup verify"} {
		s.exits(5, "EBB_TOKEN=%s ebb %s $ROOT/b --timeout 500ms", tokens["stays"], command)
	}
	s.run("! EBB_TOKEN=%s ebb init --restore $ROOT/b --timeout 500ms", tokens["stays"])
	s.run("ebb init --restore $ROOT/b --at %s", then)
	s.run("EBB_TOKEN=%s ebb get a", tokens["stays"]).prints("1\n")
	s.exits(1, "EBB_TOKEN=%s ebb get a", tokens["leaves"]).says("token")

	// A copy lacks the files of the backup that has the removal.
	s = secure(devcluster.Options{Unformed: true})
	s.run(`cp -r $ROOT/b $ROOT/copy; rm -r "$(ls -d $ROOT/copy/data/*/* | tail -1)"`)
	s.exits(1, "ebb init --restore $ROOT/copy").says("--at")
	s.run("ebb init --restore $ROOT/copy --at %s", then).says("ebb ranges confirm users")
	s.run("! EBB_TOKEN=%s ebb get a --timeout 1s", tokens["leaves"])
	s.run("ebb get a").prints("1\n")
}

func TestBackupLeavesFoldersThatItDidNotWrite(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	abandoned := s.now()
	s.run("mkdir -p $ROOT/data/2025 $ROOT/data/%s; echo kept >$ROOT/data/2025/taxes; ebb backup run $ROOT", abandoned)
	s.eventually("test ! -e $ROOT/data/" + abandoned) // folders are deleted in order
	s.run("cat $ROOT/data/2025/taxes").prints("kept\n")
}
