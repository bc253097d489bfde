package deploy

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	core "k8s.io/api/core/v1"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

const namespace = "billing"

// site stands in for Kubernetes. It runs a pod's container as a local process with the manifest's arguments and
// variables. It changes two things in those: a path in a volume becomes a local one, and a name becomes a loopback address.
type site struct {
	t         *testing.T
	secrets   map[string]map[string]string
	addresses map[string][]string // of each host:port that Kubernetes would resolve
}

type pod struct {
	t         *testing.T
	container core.Container
	address   string
	args, env []string
	cmd       *exec.Cmd
	output    bytes.Buffer
}

func (s *site) newPod(name, zone, address string, spec core.PodSpec, claims []core.PersistentVolumeClaim) *pod {
	p := &pod{t: s.t, container: spec.Containers[0], address: address, env: []string{}}
	fields := map[string]string{"metadata.name": name, "metadata.namespace": namespace, "metadata.labels['" + core.LabelTopologyZone + "']": zone}
	var references []string
	for _, variable := range p.container.Env {
		value, found := variable.Value, true
		if from := variable.ValueFrom; from != nil && from.FieldRef != nil {
			value, found = fields[from.FieldRef.FieldPath]
		} else if from != nil {
			value, found = s.secrets[from.SecretKeyRef.Name][from.SecretKeyRef.Key]
		}
		if !found {
			s.t.Fatalf("nothing gives %s a value", variable.Name)
		}
		p.env = append(p.env, variable.Name+"="+value)
		references = append(references, "$("+variable.Name+")", value)
	}
	mounts := map[string]string{}
	for _, mount := range p.container.VolumeMounts {
		mounts[mount.MountPath] = s.volume(mount.Name, spec.Volumes, claims)
	}
	for _, arg := range p.container.Args {
		if arg = strings.NewReplacer(references...).Replace(arg); strings.Contains(arg, "$(") {
			s.t.Fatalf("%s names a variable that is not set", arg)
		}
		if flag, value, found := strings.Cut(arg, "="); found {
			arg = flag + "=" + s.local(value, p, mounts)
		}
		p.args = append(p.args, arg)
	}
	s.t.Cleanup(func() {
		if p.kill(); s.t.Failed() {
			s.t.Logf("%s ran %q:\n%s", name, p.args, &p.output)
		}
	})
	return p
}

var addressList = regexp.MustCompile(`^[^/]+:\d+$`)

// local translates a flag's value. A path or an address that would lead nowhere in the pod fails the test.
func (s *site) local(value string, p *pod, mounts map[string]string) string {
	switch {
	case strings.HasPrefix(value, "/"):
		for path, dir := range mounts {
			if rest, found := strings.CutPrefix(value+"/", path+"/"); found {
				return filepath.Join(dir, rest)
			}
		}
		s.t.Fatalf("%s is in no volume", value)
	case strings.HasPrefix(value, ":"):
		if value != fmt.Sprint(":", p.container.Ports[0].ContainerPort) {
			s.t.Fatalf("%s is not the container's port", value)
		}
		return p.address
	case addressList.MatchString(value):
		var all []string
		for name := range strings.SplitSeq(value, ",") {
			if s.addresses[name] == nil {
				s.t.Fatalf("%s leads to no pod", name)
			}
			all = append(all, s.addresses[name]...)
		}
		return strings.Join(all, ",")
	}
	return value
}

// volume makes a folder that looks as the volume would to a new pod.
func (s *site) volume(name string, volumes []core.Volume, claims []core.PersistentVolumeClaim) string {
	t, dir := s.t, s.t.TempDir()
	i := slices.IndexFunc(volumes, func(v core.Volume) bool { return v.Name == name })
	switch {
	case slices.ContainsFunc(claims, func(c core.PersistentVolumeClaim) bool { return c.Name == name }):
		check(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
	case i >= 0 && volumes[i].Secret != nil:
		check(t, os.Symlink(t.TempDir(), filepath.Join(dir, "..data")))
		for key, value := range s.secrets[volumes[i].Secret.SecretName] {
			check(t, os.WriteFile(filepath.Join(dir, "..data", key), []byte(value), os.FileMode(*volumes[i].Secret.DefaultMode)))
			check(t, os.Symlink(filepath.Join("..data", key), filepath.Join(dir, key)))
		}
	case i >= 0 && volumes[i].EmptyDir != nil && volumes[i].EmptyDir.Medium == core.StorageMediumMemory:
		memory, err := os.MkdirTemp("/dev/shm", "ebb-pod")
		check(t, err)
		t.Cleanup(func() { check(t, os.RemoveAll(memory)) })
		check(t, os.Chmod(memory, 0o777|os.ModeSticky|os.ModeSetgid))
		return memory
	default:
		t.Fatalf("the volume %s is no claim, secret or folder in memory", name)
	}
	return dir
}

// flag returns the local value of one of the container's flags.
func (p *pod) flag(name string) string {
	for _, arg := range p.args {
		if value, found := strings.CutPrefix(arg, name+"="); found {
			return value
		}
	}
	p.t.Fatalf("the container has no flag %s", name)
	return ""
}

// start runs a new container in the pod.
func (p *pod) start() {
	p.cmd = exec.Command(devtest.Binary(p.t), p.args...)
	// A container keeps nothing outside its volumes, so the default place for a run record is new each time.
	p.cmd.Env = append(slices.Clone(p.env), "RUNTIME_DIRECTORY="+p.t.TempDir())
	p.cmd.Stdout, p.cmd.Stderr = &p.output, &p.output
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(p.t, p.cmd.Start())
}

func (p *pod) kill() {
	if p.cmd != nil && p.cmd.Process != nil && p.cmd.ProcessState == nil {
		_ = p.cmd.Process.Kill()
		_ = p.cmd.Wait()
	}
}

// awaitProbe waits until the probe gets an HTTP status.
func (p *pod) awaitProbe(probe *core.Probe, status int) {
	p.t.Helper()
	if port := probe.HTTPGet.Port.String(); port != p.container.Ports[0].Name {
		p.t.Fatalf("the container has no port %s", port)
	}
	eventually(p.t, func() error {
		response, err := http.Get("http://" + p.address + probe.HTTPGet.Path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != status {
			return fmt.Errorf("%s answers %s, want %d", probe.HTTPGet.Path, response.Status, status)
		}
		return nil
	})
}
