package cli

import (
	"regexp"
	"runtime/debug"
	"testing"
)

func TestBuildsAreToldApart(t *testing.T) {
	commit, modified := debug.BuildSetting{Key: "vcs.revision", Value: "8f3b865f41c2aaaa"}, debug.BuildSetting{Key: "vcs.modified", Value: "true"}
	if got := buildName([]debug.BuildSetting{commit}); got != "8f3b865f41c2" {
		t.Errorf("a clean checkout's build is %q", got)
	}
	for _, settings := range [][]debug.BuildSetting{nil, {commit, modified}} {
		if got := buildName(settings); !regexp.MustCompile(`^build\.[0-9a-f]{12}$`).MatchString(got) {
			t.Errorf("with %v the build is %q", settings, got)
		}
	}
}
