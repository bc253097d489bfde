package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Hunting takes minutes, but a fault that no longer fits the source should be noticed at once.
func TestEveryFaultStillApplies(t *testing.T) {
	src, err := readSource("../..")
	if err != nil {
		t.Fatal(err)
	}
	compiler := newCompiler(t)
	for _, f := range slices.Concat(faults, syncFaults) {
		changed, err := src.plant(f)
		if err == nil {
			err = compiler.check(changed)
		}
		if err != nil {
			t.Errorf("%s: %v", f.name, err)
		}
	}
}

func TestEveryFaultsTestExists(t *testing.T) {
	tests := map[string]string{}
	for _, f := range faults {
		folder, name := "harness/sim", f.scenario
		if f.unit != "" {
			folder, name = f.unitFolder(), f.unit
		}
		if _, read := tests[folder]; !read {
			files, _ := filepath.Glob(filepath.Join("../../internal", folder, "*_test.go")) // only a bad pattern is an error
			for _, file := range files {
				text, err := os.ReadFile(file)
				if err != nil {
					t.Fatal(err)
				}
				tests[folder] += string(text)
			}
		}
		if name, _, _ = strings.Cut(name, "/"); name != "" && !strings.Contains(tests[folder], "\nfunc "+strings.TrimSuffix(name, "$")+"(") {
			t.Errorf("%s: internal/%s has no %s", f.name, folder, name)
		}
	}
}

func TestSampleFollowsTheSourceAlone(t *testing.T) {
	names := func(list []fault, src source) (steady, drawn []string) {
		for _, f := range sampleOf(list, 12, src) {
			if f.drawn {
				drawn = append(drawn, f.name)
			} else {
				steady = append(steady, f.name)
			}
		}
		return steady, drawn
	}
	src, reversed := source{"a.go": "1", "b.go": "2"}, slices.Clone(faults)
	slices.Reverse(reversed)
	steady, drawn := names(faults, src)
	if _, again := names(reversed, maps.Clone(src)); len(steady) != 12 || len(drawn) != 12 || !slices.Equal(drawn, again) {
		t.Errorf("one source gave %q and %q, beside %q", drawn, again, steady)
	}
	if same, other := names(faults, source{"a.go": "1", "b.go": "3"}); !slices.Equal(steady, same) || slices.Equal(drawn, other) {
		t.Errorf("another source gave %q and %q", same, other)
	}
}

func TestAnchorFollowsItsDeclaration(t *testing.T) {
	const code = "package p\nfunc wait() bool { return a  &&  b }\nfunc other() bool { return a && b }\n"
	const want = "package p\nfunc wait() bool { return !(a  &&  b) }\nfunc other() bool { return a && b }\n"
	f := fault{edits: []edit{{"kv/store.wait", "a && b", "!($0)"}}}
	for _, file := range []string{"kv/store/loop.go", "kv/loop/wait.go"} {
		if got, err := (source{file: code}).plant(f); err != nil || got[file] != want {
			t.Errorf("in %s: got %q, %v", file, got[file], err)
		}
	}
	if got, _ := (source{"kv/store/a.go": code, "kv/txn/a.go": code}).plant(f); len(got) != 1 || got["kv/store/a.go"] != want {
		t.Errorf("the folder that the anchor names should come first: %v", got)
	}
	for _, src := range []source{{}, {"kv/loop/a.go": code, "kv/txn/a.go": code}} {
		if _, err := src.plant(f); err == nil {
			t.Errorf("an anchor with %d places passed", len(src))
		}
	}
}
