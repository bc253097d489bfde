package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/yaml"
)

type manifests struct {
	headless, ready core.Service
	budget          policy.PodDisruptionBudget
	nodes           apps.StatefulSet
	init            batch.Job
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	check(t, err)
	return string(data)
}

// readManifests fails on any field that Kubernetes does not have.
func readManifests(t *testing.T) *manifests {
	m := new(manifests)
	wanted := map[string]any{
		"v1 Service ebb": &m.headless, "v1 Service ebb-ready": &m.ready, "policy/v1 PodDisruptionBudget ebb": &m.budget,
		"apps/v1 StatefulSet ebb": &m.nodes, "batch/v1 Job ebb-init": &m.init,
	}
	for _, file := range []string{"nodes.yaml", "once/init.yaml"} {
		for document := range strings.SplitSeq(read(t, "../../deploy/kubernetes/"+file), "\n---\n") {
			var head meta.PartialObjectMetadata
			check(t, yaml.Unmarshal([]byte(document), &head))
			name := head.APIVersion + " " + head.Kind + " " + head.Name
			if wanted[name] == nil {
				t.Fatalf("%s has an unexpected %s", file, name)
			}
			check(t, yaml.UnmarshalStrict([]byte(document), wanted[name]))
			delete(wanted, name)
		}
	}
	for name := range wanted {
		t.Errorf("there is no %s", name)
	}
	return m
}

func TestSelectorsChooseTheNodesAndNotTheJob(t *testing.T) {
	m := readManifests(t)
	pod := m.nodes.Spec.Template
	for name, set := range map[string]labels.Set{
		"the headless service": m.headless.Spec.Selector,
		"the ready service":    m.ready.Spec.Selector,
		"the budget":           m.budget.Spec.Selector.MatchLabels,
		"the StatefulSet":      m.nodes.Spec.Selector.MatchLabels,
		"the spread":           pod.Spec.TopologySpreadConstraints[0].LabelSelector.MatchLabels,
		"the anti-affinity":    pod.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels,
	} {
		if s := set.AsSelector(); !s.Matches(labels.Set(pod.Labels)) || s.Matches(labels.Set(m.init.Spec.Template.Labels)) {
			t.Errorf("%s selects %q", name, s)
		}
	}
}

func TestPodsStartAndHaveNamesBeforeTheyAreReady(t *testing.T) {
	m := readManifests(t)
	if m.nodes.Spec.PodManagementPolicy != apps.ParallelPodManagement {
		t.Error("the second pod would wait for the first to be ready")
	}
	if s := m.headless; m.nodes.Spec.ServiceName != s.Name || s.Spec.ClusterIP != core.ClusterIPNone || !s.Spec.PublishNotReadyAddresses {
		t.Error("the job could not look up the pods' names")
	}
}

// A job that ran at every deploy could find only replaced disks, while the cluster's other nodes are off.
func TestNoDeployRunsInit(t *testing.T) {
	applied, err := filepath.Glob("../../deploy/kubernetes/*.yaml")
	check(t, err)
	for _, file := range applied {
		if strings.Contains(read(t, file), "kind: Job") {
			t.Errorf("%s has a job", file)
		}
	}
	m := readManifests(t)
	if args := m.init.Spec.Template.Spec.Containers[0].Args; !slices.Contains(args, fmt.Sprint("--nodes=", *m.nodes.Spec.Replicas)) {
		t.Errorf("the job's arguments %q do not count the pods", args)
	}
}
