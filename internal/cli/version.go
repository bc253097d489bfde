package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"
)

func init() { register(groupCluster, versionCommand) }

// nextRelease is the number that this source will be released under.
const nextRelease = "0.7.0"

// release is set by the release build.
var release string

// version returns the release, or else the next one with a name for this build.
func version() string {
	if release != "" {
		return release
	}
	var settings []debug.BuildSetting
	if info, ok := debug.ReadBuildInfo(); ok {
		if info.Main.Sum != "" { // go install has fetched it by its version
			return info.Main.Version
		}
		settings = info.Settings
	}
	return nextRelease + "-dev+" + buildName(settings)
}

// buildName returns the commit that the program was built from, or if that does not describe it, a hash of the program.
func buildName(settings []debug.BuildSetting) string {
	for _, s := range settings {
		if s.Key == "vcs.revision" && !slices.Contains(settings, debug.BuildSetting{Key: "vcs.modified", Value: "true"}) {
			return fmt.Sprintf("%.12s", s.Value)
		}
	}
	path, _ := os.Executable() // without one, opening it fails
	program, err := os.Open(path)
	if err != nil {
		return "unknown"
	}
	defer program.Close()
	// The linker puts a hash of all its inputs near the start, so the rest need not be read.
	start, _ := io.ReadAll(io.LimitReader(program, 64<<10))
	return fmt.Sprintf("build.%.6x", sha256.Sum256(start))
}

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Show this program's version",
		Example: "  ebb version --json",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if a.json {
				return a.printJSON(map[string]string{"version": version(), "go": runtime.Version(), "platform": platform})
			}
			a.printf("ebb %s (%s, %s)", version(), runtime.Version(), platform)
			return nil
		},
	}
}
