package record

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// Kind says what a Fact claims of its version.
type Kind uint8

// The facts about one key are listed in this order, and discarded versions newest first.
const (
	Holds     Kind = iota // a row of a scan
	Replaced              // what a rewind found in a key that it changed
	Conflict              // what a rewind found in a key that it left alone
	Restored              // what the key held before the damage; only Write is set
	Discarded             // a version that a rewind discarded
)

func (k Kind) String() string {
	return [...]string{"the row", "the replaced version", "the conflict", "the restored value", "the discarded version"}[k]
}

// Fact is one item of a long answer, such as a scan or a rewind's list of changes.
type Fact struct {
	Key  dataset.Key
	Kind Kind
	Version
}

// Expected lists, in order, the facts that a right answer has about this worker's keys.
type Expected func(emit func(Fact))

// Rows expects the rows of a scan of the keys for which in is true.
func (r *Record) Rows(in func(dataset.Key) bool, at int64) Expected {
	return func(emit func(Fact)) {
		r.each(in, func(h history) {
			if v, until := h.last(h.upTo(at)); v.Exists() {
				*until = max(*until, at)
				emit(Fact{h.key, Holds, v})
			}
		})
	}
}

// Changes expects a rewind's list of changes, conflicts and discarded versions.
func (r *Record) Changes(w Rewind) Expected {
	return func(emit func(Fact)) {
		r.each(r.data.Damaged, func(h history) {
			switch p := w.plan(h); {
			case p.conflict:
				emit(Fact{h.key, Conflict, p.newest})
				emit(Fact{h.key, Restored, Version{Write: p.restored.Write}})
			case len(p.discarded) > 0:
				emit(Fact{h.key, Replaced, p.newest})
				emit(Fact{h.key, Restored, Version{Write: p.restored.Write}})
				for _, e := range slices.Backward(w.listed(p)) {
					emit(Fact{h.key, Discarded, e.Version})
				}
			}
		})
	}
}

// Digest is a checksum of a set of facts. The digests of disjoint sets add up.
type Digest struct {
	Count int64
	Sum   uint64
}

// Add adds another digest.
func (d *Digest) Add(other Digest) { d.Count, d.Sum = d.Count+other.Count, d.Sum+other.Sum }

func (d Digest) String() string { return fmt.Sprintf("%d items with checksum %016x", d.Count, d.Sum) }

func (f Fact) digest() Digest {
	sum := dataset.Mix(uint64(f.Key)<<3 | uint64(f.Kind))
	sum = dataset.Mix(sum + uint64(f.At))
	return Digest{1, dataset.Mix(sum + uint64(f.Write)<<32 + uint64(f.Tag))}
}

// Answer is the part of a long answer that one worker received. It may name any worker's keys.
type Answer struct {
	// Digests has one digest for each worker, of the facts about its keys.
	Digests []Digest

	r    *Record
	own  [][]Fact // in chunks, so that receiving never stops to copy
	last Fact
	any  bool
}

// NewAnswer returns an empty answer.
func (r *Record) NewAnswer() *Answer { return &Answer{r: r, Digests: make([]Digest, r.data.Workers)} }

// Add takes the answer's next fact.
func (a *Answer) Add(f Fact) {
	const chunk = 1 << 14
	if a.any && compareFacts(a.last, f) >= 0 {
		a.r.wrong(f.Key, "%v %v is repeated or out of order", f.Kind, f.Version)
		return
	}
	a.last, a.any = f, true
	owner := a.r.data.Owner(f.Key)
	a.Digests[owner].Add(f.digest())
	if owner == a.r.data.Worker {
		if len(a.own) == 0 || len(a.own[len(a.own)-1]) == chunk {
			a.own = append(a.own, make([]Fact, 0, chunk))
		}
		a.own[len(a.own)-1] = append(a.own[len(a.own)-1], f)
	}
}

func compareFacts(a, b Fact) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	if a.Kind != b.Kind || a.Kind != Discarded {
		return cmp.Compare(a.Kind, b.Kind)
	}
	return cmp.Compare(b.At, a.At)
}

// Audit judges what a long answer says of this worker's keys. The part that the worker received
// itself, the keys for which received is true, is compared fact by fact. The whole is compared by
// checksum: total is the sum of every worker's Digests[this worker].
func (r *Record) Audit(name string, want Expected, a *Answer, received func(dataset.Key) bool, total Digest) {
	var expected Digest
	var verdict Verdict
	object := func(f Fact, problem string) {
		if verdict.Wrong++; len(verdict.Examples) < maxExamples {
			verdict.Examples = append(verdict.Examples, fmt.Sprintf("%s: %s: %v %v %s", name, r.data.Bytes(f.Key), f.Kind, f.Version, problem))
		}
	}
	want(func(f Fact) {
		expected.Add(f.digest())
		if !received(f.Key) {
			return
		}
		for len(a.own) > 0 && compareFacts(a.own[0][0], f) < 0 {
			object(a.pop(), "should not be there")
		}
		if len(a.own) == 0 || compareFacts(a.own[0][0], f) > 0 {
			object(f, "is missing")
		} else if got := a.pop(); got != f {
			object(got, "should be "+f.String())
		}
	})
	for len(a.own) > 0 {
		object(a.pop(), "should not be there")
	}
	if total != expected && verdict.Wrong == 0 {
		verdict = Verdict{Wrong: 1, Examples: []string{fmt.Sprintf("%s: worker %d's keys have %v, want %v", name, r.data.Worker, total, expected)}}
	}
	verdict.Checked = max(expected.Count, total.Count)
	r.count(verdict)
}

func (a *Answer) pop() Fact {
	f := a.own[0][0]
	if a.own[0] = a.own[0][1:]; len(a.own[0]) == 0 {
		a.own = a.own[1:]
	}
	return f
}
