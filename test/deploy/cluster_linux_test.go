package deploy

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// secretOf returns what `kubectl create secret generic --from-file` stores for the files that match.
func secretOf(t *testing.T, dir string, patterns ...string) map[string]string {
	secret := map[string]string{}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(dir, pattern))
		check(t, err)
		for _, path := range paths {
			secret[filepath.Base(path)] = read(t, path)
		}
	}
	return secret
}

// apply makes the secrets of docs/containers.md, and the manifests' pods. It starts none.
func apply(t *testing.T, s3 string) (nodes []*pod, job *pod, root admin) {
	m := readManifests(t)
	root = admin{t: t, certs: filepath.Join(t.TempDir(), "ebb-certs")}
	root.run("certs", "--dir", root.certs, "--hosts", "ebb-ready.billing.svc,*.ebb.billing.svc,localhost")
	s := &site{t: t, addresses: map[string][]string{}, secrets: map[string]map[string]string{
		"ebb-node":   secretOf(t, root.certs, "node/*"),
		"ebb-root":   secretOf(t, root.certs, "ca.crt", "root.token"),
		"ebb-backup": {"root": "s3://bucket/ebb?endpoint=" + s3 + "&region=eu-west-1", "access-key-id": "the-id", "secret-access-key": "the-key"},
	}}
	service, port := m.headless.Name, m.headless.Spec.Ports[0].Port
	subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256)) // so that runs side by side do not meet
	podName := func(i int) string { return fmt.Sprint(m.nodes.Name, "-", i) }
	for i := range int(*m.nodes.Spec.Replicas) {
		address := fmt.Sprintf("%s.%d:%d", subnet, i+1, port)
		root.endpoints = append(root.endpoints, address)
		for _, host := range []string{service, podName(i) + "." + service} {
			for _, domain := range []string{"", "." + namespace + ".svc"} {
				name := fmt.Sprintf("%s%s:%d", host, domain, port)
				s.addresses[name] = append(s.addresses[name], address)
			}
		}
	}
	for i, address := range root.endpoints {
		nodes = append(nodes, s.newPod(podName(i), fmt.Sprint("zone-", i), address, m.nodes.Spec.Template.Spec, m.nodes.Spec.VolumeClaimTemplates))
	}
	return nodes, s.newPod(m.init.Name, "", "", m.init.Spec.Template.Spec, nil), root
}

// succeeds waits for the container to end well, having said phrase.
func (p *pod) succeeds(phrase string) {
	p.t.Helper()
	if err := p.cmd.Wait(); err != nil || !strings.Contains(p.output.String(), phrase) {
		p.t.Fatalf("the container ended with %v, and should have said %q", p.cmd.ProcessState, phrase)
	}
	p.output.Reset()
}

func TestManifestsRunACluster(t *testing.T) {
	var signed atomic.Bool
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/bucket") && strings.Contains(r.Header.Get("Authorization"), "Credential=the-id/") {
			signed.Store(true)
		}
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(s3.Close)
	nodes, job, root := apply(t, s3.URL)
	initAgain := func() {
		t.Helper()
		job.start()
		job.succeeds("already initialized, with 3 nodes")
		if got := root.run("get", "invoice/1"); got != "paid\n" {
			t.Fatalf("after another init the key holds %q", got)
		}
	}

	t.Log("Nodes are alive and not ready before init, and the job may start before the last of them.")
	for _, node := range nodes[:2] {
		node.start()
		node.awaitProbe(node.container.StartupProbe, http.StatusOK)
		node.awaitProbe(node.container.LivenessProbe, http.StatusOK)
		node.awaitProbe(node.container.ReadinessProbe, http.StatusServiceUnavailable)
	}
	job.start()
	nodes[2].start()
	job.succeeds("ready, with 3 nodes")
	for i, node := range nodes {
		node.awaitProbe(node.container.ReadinessProbe, http.StatusOK)
		if listed := root.run("nodes"); !strings.Contains(listed, fmt.Sprint("zone-", i)) {
			t.Fatalf("no node is in zone-%d:\n%s", i, listed)
		}
	}
	root.run("put", "invoice/1", "paid")
	initAgain()

	t.Log("A backup goes to the secret's store, with its credentials.")
	if _, err := root.try("backup", "run", "s3://bucket/ebb/billing"); !signed.Load() {
		t.Fatalf("the store got no signed request: %v", err)
	}

	t.Log("A container that crashes beside a dead node rejoins by its run record.")
	root.await("status", "--check")
	nodes[0].kill()
	root.await("put", "invoice/2", "sent")
	devtest.AwaitRunRecord(t, nodes[1].flag("--run-dir"), nodes[1].flag("--data"), 2)
	nodes[1].kill()
	nodes[1].start()
	root.await("put", "invoice/2", "paid")
	initAgain()
}
