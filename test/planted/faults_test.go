package main

import (
	"slices"
	"testing"
)

// Hunting takes minutes, but a fault that no longer fits the source should be noticed at once.
func TestEveryFaultStillApplies(t *testing.T) {
	src, err := readSource("../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range slices.Concat(faults, syncFaults) {
		if _, err := src.plant(f); err != nil {
			t.Errorf("%s: %v", f.name, err)
		}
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
