//go:build long && linux

package hypervisor

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const initScript = `#!/busybox sh
/busybox mkdir -p /bin /dev /proc /sys /data
/busybox --install -s /bin
export PATH=/bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
mount -t tmpfs -o size=400m data /data
insmod /e1000.ko
ip link set lo up
ip link set eth0 up
ip addr add 10.0.2.15/24 dev eth0
/inside %[1]s %[2]s %[3]s %[4]s &
exec /ebb node --data /data/node --listen 0.0.0.0:%[5]s --advertise %[2]s --join %[3]s,%[4]s --insecure --memory 256MiB
`

// guest is a virtual machine with a node and a client in it.
type guest struct {
	t   *testing.T
	dir string
	// node and client are where the host reaches them.
	node, client string
	kernel       string

	qemu    *exec.Cmd
	monitor net.Conn
	replies *bufio.Reader
	// loaded is how much the guest had logged when it was last reverted.
	loaded int
}

func portOf(address string) string { return address[strings.LastIndex(address, ":")+1:] }

// find returns the last file that matches a pattern, and skips the test if there is none.
func find(t *testing.T, pattern string) string {
	paths, _ := filepath.Glob(filepath.Join(cmp.Or(os.Getenv("EBB_GUEST_KERNEL"), "/"), pattern))
	if len(paths) == 0 {
		t.Skipf("no %s; see doc.go", pattern)
	}
	return paths[len(paths)-1]
}

func tool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%v; see doc.go", err)
	}
	return path
}

func run(t *testing.T, dir string, args ...string) {
	t.Helper()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

// start starts a process that ends with the test, and whose output goes to the end of a file.
func start(t *testing.T, log string, args ...string) *exec.Cmd {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(t, err)
	defer out.Close()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	t.Cleanup(func() {
		kill(cmd)
		if text, _ := os.ReadFile(log); t.Failed() {
			t.Logf("the end of %s:\n%s", filepath.Base(log), text[max(0, len(text)-3000):])
		}
	})
	return cmd
}

func kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill() // it may have been killed before
	_ = cmd.Wait()
}

// newGuest makes a guest's disk and initramfs, and leaves a static ebb at root/ebb in its folder.
func newGuest(t *testing.T, node, client string, peers []string) *guest {
	g := &guest{t: t, dir: t.TempDir(), node: node, client: client, kernel: find(t, "boot/vmlinuz-*")}
	root := g.path("root")
	must(t, os.Mkdir(root, 0o700))
	run(t, root, "cp", tool(t, "busybox"), find(t, "lib/modules/*/kernel/drivers/net/ethernet/intel/e1000/e1000.ko"), ".")
	run(t, "", "go", "build", "-buildvcs=false", "-ldflags=-s", "-o", root, "../../cmd/ebb", "./inside")
	script := fmt.Sprintf(initScript, portOf(client), node, peers[0], peers[1], portOf(node))
	must(t, os.WriteFile(filepath.Join(root, "init"), []byte(script), 0o700))
	run(t, root, "sh", "-c", "ls | ./busybox cpio -o -H newc > ../initramfs")
	run(t, g.dir, tool(t, "qemu-img"), "create", "-f", "qcow2", "snapshots", "1M")
	return g
}

func (g *guest) path(name string) string { return filepath.Join(g.dir, name) }

// boot starts QEMU, in place of any that was running. Each start has a new generation id.
func (g *guest) boot(more ...string) {
	if g.qemu != nil {
		kill(g.qemu)
		g.monitor.Close()
	}
	forward := func(address string) string { return ",hostfwd=tcp:" + address + "-:" + portOf(address) }
	g.qemu = start(g.t, g.path("console"), append([]string{
		tool(g.t, "qemu-system-x86_64"), "-accel", "tcg", "-cpu", "max", "-smp", "2", "-m", "768", "-nodefaults", "-display", "none", "-no-reboot",
		"-kernel", g.kernel, "-initrd", g.path("initramfs"), "-append", "console=ttyS0 quiet panic=-1", "-serial", "stdio",
		"-netdev", "user,id=net,ipv6=off" + forward(g.node) + forward(g.client), "-device", "e1000,netdev=net,romfile=", "-device", "vmgenid",
		"-drive", "if=none,format=qcow2,file=" + g.path("snapshots"), "-monitor", "unix:" + g.path("monitor") + ",server,nowait",
	}, more...)...)
	eventually(g.t, "QEMU's monitor", func() (err error) {
		g.monitor, err = net.Dial("unix", g.path("monitor"))
		return err
	})
	g.replies = bufio.NewReader(g.monitor)
	g.awaitPrompt()
}

// do gives QEMU's monitor a command, and returns when it has been carried out.
func (g *guest) do(command string) {
	_, err := fmt.Fprintln(g.monitor, command)
	must(g.t, err)
	if reply := g.awaitPrompt(); strings.Contains(reply, "Error") {
		g.t.Fatalf("%s: %s", command, reply)
	}
}

// revert takes the guest back to a snapshot in the same QEMU, which leaves its generation id as it is.
func (g *guest) revert(snapshot string) {
	console, err := os.ReadFile(g.path("console"))
	must(g.t, err)
	g.loaded = len(console)
	g.do("loadvm " + snapshot)
}

func (g *guest) awaitPrompt() (reply string) {
	must(g.t, g.monitor.SetReadDeadline(time.Now().Add(2*time.Minute)))
	for !strings.HasSuffix(reply, "(qemu) ") {
		more, err := g.replies.ReadString(' ')
		must(g.t, err)
		reply += more
	}
	return reply
}

// logged succeeds if the guest's node has logged some words since the last snapshot was loaded.
func (g *guest) logged(words string) error {
	if console, err := os.ReadFile(g.path("console")); err != nil || strings.Contains(string(console[g.loaded:]), words) {
		return err
	}
	return fmt.Errorf("the guest has not logged %q", words)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Since(began) > 2*time.Minute {
			t.Fatalf("waiting for %s: %v", what, err)
		}
	}
}
