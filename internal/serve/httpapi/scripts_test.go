//go:build integration

package httpapi_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

var (
	timestamps = regexp.MustCompile(`\b1\d{15}\b`)
	references = regexp.MustCompile(`\$T\d+`)
	cursors    = regexp.MustCompile(`"cursor":"([^"]+)"`)
	hashes     = regexp.MustCompile(`-[0-9a-f]{16}"`)
)

// TestScripts runs each file in testdata on a new cluster. `go test -run Scripts -rewrite` records what they print.
//
// A line is "METHOD PATH BODY", then any " | Header: value", and then perhaps " => " and the only members to show. Each timestamp is
// shown as Tn, in the order of appearance, and $Tn gives it back. A read's own time is shown as T. $CURSOR, $PLAN and $PREVIEW are the last ones seen.
func TestScripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		options := devcluster.Options{Nodes: 3}
		if filepath.Base(path) == "counters.txt" {
			options.Settings = &pb.Settings{Counters: [][]byte{[]byte("counter/")}}
		}
		s := &script{api: start(t, false, options)}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) (out string) {
			for line := range strings.Lines(d.Input) {
				out += s.run(strings.TrimSpace(line))
			}
			return out
		})
	})
}

type script struct {
	*api
	times                 []string
	cursor, plan, preview string
}

var readTimes = regexp.MustCompile(`"as_of":"\d+"`)

func (s *script) run(line string) string {
	line = references.ReplaceAllStringFunc(strings.NewReplacer("$CURSOR", s.cursor, "$PLAN", s.plan, "$PREVIEW", s.preview).Replace(line), func(name string) string {
		n, _ := strconv.Atoi(name[len("$T"):])
		return s.times[n-1]
	})
	line, shown, _ := strings.Cut(line, " => ")
	parts := strings.Split(line, " | ")
	words := append(strings.SplitN(parts[0], " ", 3), "")
	r := s.do(words[0], words[1], words[2], parts[1:]...)
	if found := cursors.FindAllStringSubmatch(r.body, -1); found != nil {
		s.cursor = found[0][1]
	}
	if plan := member(r.body, "plan"); plan != "" {
		s.plan, s.preview = plan, strings.Trim(member(r.body, "preview"), `"`)
	}
	lines := slices.Collect(strings.Lines(readTimes.ReplaceAllString(r.body, `"as_of":"T"`)))
	if words[1] == "/v1/batch" {
		slices.Sort(lines)
	}
	if shown != "" {
		lines = nil
		for name := range strings.FieldsSeq(shown) {
			lines = append(lines, name+"="+member(r.body, name)+" ")
		}
	}
	body := hashes.ReplaceAllString(cursors.ReplaceAllString(strings.TrimSpace(strings.Join(lines, "")), `"cursor":"C"`), `-H"`)
	return fmt.Sprintln(r.StatusCode, timestamps.ReplaceAllStringFunc(body, func(at string) string {
		if !slices.Contains(s.times, at) {
			s.times = append(s.times, at)
		}
		return fmt.Sprint("T", slices.Index(s.times, at)+1)
	}))
}

// member returns the JSON at a path such as "error.code" or "items.0.name", or "".
func member(body, path string) string {
	for name := range strings.SplitSeq(path, ".") {
		var object map[string]json.RawMessage
		var list []json.RawMessage
		if i, err := strconv.Atoi(name); err == nil && json.Unmarshal([]byte(body), &list) == nil && i < len(list) {
			body = string(list[i])
		} else {
			_ = json.Unmarshal([]byte(body), &object)
			body = string(object[name])
		}
	}
	return body
}
