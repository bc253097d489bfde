package keys

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func patterns(all ...string) (t Together) {
	for _, pattern := range all {
		t = append(t, []byte(pattern))
	}
	return t
}

func TestGroup(t *testing.T) {
	together := patterns("tenant/*/account/*/", "tenant/*/", "org:*:team:*:", "*|")
	for key, group := range map[string]string{
		"tenant/7/invoice/1": "tenant/7/", "tenant/7/account/3/x": "tenant/7/", "tenant/7/": "tenant/7/", "tenant//x": "tenant//",
		"tenant/*/x": "tenant/*/", "org:a/b:team:c:d": "org:a/b:team:c:", "a|b|c": "a|", "tenant/7|/x": "tenant/7|",
		"tenant/7": "", "tenant/": "", "tenants/7/x": "", "org:a:b:team:c:": "", "": "",
	} {
		if got := together.Group([]byte(key)); string(got) != group {
			t.Errorf("%q is in the group %q, and should be in %q", key, got, group)
		}
	}
}

// A split at a group's start must fall after every key of an earlier group, whatever the patterns are.
func TestStartsAreInTheOrderOfTheKeys(t *testing.T) {
	words := [][]byte{nil}
	for i := 0; len(words[i]) < 4; i++ {
		for _, b := range []byte("*/a") {
			words = append(words, append(slices.Clip(words[i]), b))
		}
	}
	slices.SortFunc(words, bytes.Compare)
	for _, one := range words {
		for _, other := range words {
			together := Together{one, other}
			for i, key := range words[1:] {
				if start := together.Start(key); bytes.Compare(start, words[i]) <= 0 && !bytes.Equal(start, together.Start(words[i])) {
					t.Fatalf("with %q, the group of %q starts at %q, which is not after %q", together, key, start, words[i])
				}
			}
		}
	}
}

func TestAPatternNeedsAStarAndItsEnd(t *testing.T) {
	for _, pattern := range []string{"", "tenant/", "tenant/*", "tenant/**/"} {
		if _, err := Together(nil).Change(patterns(pattern), nil); !pb.Is(err, pb.Code_INVALID) {
			t.Errorf("%q: %v", pattern, err)
		}
	}
}
