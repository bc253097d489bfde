package deploy

import (
	"debug/elf"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The build stage's COPY and RUN lines are carried out in an empty folder, with this machine's Go.
func TestDockerfileBuildsAProgramThatNeedsNoLibraries(t *testing.T) {
	build, image, _ := strings.Cut(read(t, "../../deploy/Dockerfile"), "\nFROM scratch\n")
	src := t.TempDir()
	run := func(dir, name string, args ...string) {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, out)
		}
	}
	for line := range strings.SplitSeq(build, "\n") {
		switch verb, rest, _ := strings.Cut(line, " "); {
		case verb == "COPY":
			paths := strings.Fields(rest)
			paths[len(paths)-1] = filepath.Join(src, paths[len(paths)-1])
			run("../..", "cp", append([]string{"-R"}, paths...)...)
		case verb == "RUN" && rest != "go mod download": // which only fills a cache
			run(src, "sh", "-c", rest)
		}
	}
	copied := regexp.MustCompile(`COPY --from=build /src/(\S+) /usr/local/bin/ebb\n`).FindStringSubmatch(image)
	if copied == nil {
		t.Fatal("the image does not get the program")
	}
	path := filepath.Join(src, copied[1])
	run(src, path, "version")
	program, err := elf.Open(path)
	check(t, err)
	defer program.Close()
	if libraries, err := program.ImportedLibraries(); err != nil || len(libraries) > 0 {
		t.Errorf("the image has no libraries, and the program needs %q (%v)", libraries, err)
	}
}
