package docs

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// A fix renames or removes the test that was expected to fail, so a row that names none has outlived its bug.
func TestKnownIssuesNameTestsThatExist(t *testing.T) {
	var page []byte
	for _, name := range []string{"known-issues", "promises"} {
		text, err := os.ReadFile("../../docs/" + name + ".md")
		if err != nil {
			t.Fatal(err)
		}
		page = append(page, text...)
	}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1) {
		if err := exec.CommandContext(t.Context(), "grep", "-rqF", "--include=*_test.go", "--exclude-dir=node_modules", "func "+name+"(", "../..").Run(); err != nil {
			t.Errorf("%s was not found: %v", name, err)
		}
	}
}
