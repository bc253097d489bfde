package record

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

func TestAnUndoKeepsTransactionsWhole(t *testing.T) {
	for _, overwritten := range []bool{false, true} {
		f := newFixture(t)
		c, d, e := f.a+2, f.a+3, f.a+4
		f.ack(f.open(EarlyDeploy, d, e), 15)
		beneath := f.put(f.a, Untagged, 25)
		f.ack(f.Begin(BadDeploy, Change{Key: f.a, Delete: true}, Change{Key: f.b}), 30)
		alone := f.put(c, BadDeploy, 31)
		above := f.put(f.a, Untagged, 35)
		f.Apply(Rewind{To: 14, At: 40, Only: EarlyDeploy, Tag: RewindTag(1)})
		rewind := Rewind{To: 20, At: 50, Tag: RewindTag(2)}
		f.Apply(rewind)
		stray := f.versionAt(d, 50)
		want := map[dataset.Key]Version{
			f.a: {70, above.Write, RewindTag(3)}, c: {70, alone.Write, RewindTag(3)}, d: {70, dataset.Absent, RewindTag(3)},
		}
		if overwritten {
			want[f.b], want[e] = f.put(f.b, Untagged, 60), f.put(e, Untagged, 61)
			want[f.a], want[d] = Version{70, beneath.Write, RewindTag(3)}, stray
		}
		f.ApplyUndo(rewind, 70, RewindTag(3))
		for k, v := range want {
			if got := f.versionAt(k, 70); got != v {
				t.Errorf("with overwritten %t, key %d has %v, want %v", overwritten, k-f.a, got, v)
			}
		}
		f.expect(t, "")
	}
}

func (f fixture) versionAt(k dataset.Key, at int64) Version {
	h := f.lock(k)
	defer h.Unlock()
	v, _ := h.last(h.upTo(at))
	return v
}
