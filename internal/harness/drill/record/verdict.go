package record

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

const maxExamples = 10

// Verdict counts answers. The verdicts of workers add up.
type Verdict struct {
	Checked  int64    `json:"answers_checked"`
	Wrong    int64    `json:"wrong_answers"`
	Examples []string `json:"wrong_examples,omitempty"` // the first few
}

// Add adds another worker's verdict.
func (v *Verdict) Add(other Verdict) {
	v.Checked += other.Checked
	v.Wrong += other.Wrong
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(v.Examples))]...)
}

// Verdict returns the verdict so far.
func (r *Record) Verdict() Verdict {
	answers, err := r.Balances.Audit(-Credit)
	v := Verdict{Checked: int64(answers)}
	if err != nil {
		v.Add(Verdict{Wrong: 1, Examples: []string{err.Error()}})
	}
	for i := range r.shards {
		s := &r.shards[i]
		s.Lock()
		v.Checked += s.checked
		s.Unlock()
	}
	r.verdict.Lock()
	defer r.verdict.Unlock()
	v.Add(r.verdict.Verdict)
	return v
}

// Check counts one answer that the caller has judged, and describes it if it is wrong.
func (r *Record) Check(right bool, format string, args ...any) {
	if right {
		r.count(Verdict{Checked: 1})
	} else {
		r.count(Verdict{Checked: 1, Wrong: 1, Examples: []string{fmt.Sprintf(format, args...)}})
	}
}

func (r *Record) wrong(k dataset.Key, format string, args ...any) {
	r.count(Verdict{Wrong: 1, Examples: []string{fmt.Sprintf("%s: %s", r.data.Bytes(k), fmt.Sprintf(format, args...))}})
}

func (r *Record) count(v Verdict) {
	r.verdict.Lock()
	defer r.verdict.Unlock()
	r.verdict.Add(v)
}

// Tag is a version's tag in four bytes.
type Tag uint32

// The tags that the drill can meet, besides those of rewinds.
const (
	Untagged  Tag = 0
	BadDeploy Tag = 1
	// EarlyDeploy does the scattered damage.
	EarlyDeploy Tag = foreignTag - 1
	foreignTag  Tag = math.MaxUint32

	badDeployTag   = "deploy-4711"
	earlyDeployTag = "deploy-4710"
)

// RewindTag returns the tag of the versions that a rewind makes.
func RewindTag(id uint64) Tag { return BadDeploy + Tag(id) + 1 }

// ParseTag is the inverse of String. Any other text gives a tag that no recorded version has.
func ParseTag(s string) Tag {
	switch s {
	case "":
		return Untagged
	case badDeployTag:
		return BadDeploy
	case earlyDeployTag:
		return EarlyDeploy
	}
	if digits, ok := strings.CutPrefix(s, rewindTagPrefix); ok {
		if id, err := strconv.ParseUint(digits, 10, 31); err == nil {
			return RewindTag(id)
		}
	}
	return foreignTag
}

func (t Tag) String() string {
	switch t {
	case Untagged:
		return ""
	case BadDeploy:
		return badDeployTag
	case EarlyDeploy:
		return earlyDeployTag
	case foreignTag:
		return "(not the drill's)"
	}
	return rewindTagPrefix + strconv.FormatUint(uint64(t-RewindTag(0)), 10)
}

// Observe turns what a store returned for k into a Version.
func (r *Record) Observe(k dataset.Key, exists bool, value []byte, at int64, tag string) Version {
	v := Version{At: at, Tag: ParseTag(tag)}
	if exists {
		v.Write = r.data.Identify(k, value)
	}
	return v
}

// rewindTagPrefix is as the manual gives it. The checks take nothing from the code that they check.
const rewindTagPrefix = "rewind:"
