package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func erasuresOf(prefixes ...string) (list []*pb.Erasure) {
	for i, prefix := range prefixes {
		list = append(list, &pb.Erasure{Id: uint64(i + 1), Spans: []*pb.Span{keys.Prefix([]byte(prefix))}})
	}
	return list
}

func TestALostListOfErasuresIsNamedAndThenWrittenAgain(t *testing.T) {
	d, files := twoChains(t)
	ctx, first, second := t.Context(), erasureFile(7, 1), erasureFile(7, 2)
	err := d.tellOfErasures(ctx, 7, erasuresOf("a"))
	shorter := files.Get(first)
	if err = errors.Join(err, d.tellOfErasures(ctx, 7, erasuresOf("a", "b"))); err != nil {
		t.Fatal(err)
	}
	files.Swap(second, nil)
	for _, leftover := range [][]byte{nil, shorter} {
		files.Swap(first, leftover)
		_, refusal := d.Plan(ctx, 0, false)
		found, err := d.Inspect(ctx, new(pb.InspectBackup))
		if !isMissing(refusal) || !strings.Contains(refusal.Error(), second) || !slices.Contains(found.GetDamage(), refusal.Error()) {
			t.Errorf("the restore gave %v, and the inspection %q and %v", refusal, found.GetDamage(), err)
		}
	}
	err = d.tellOfErasures(ctx, 7, erasuresOf("a", "b"))
	if _, refusal := d.Plan(ctx, 0, false); err != nil || refusal != nil {
		t.Errorf("writing it again gave %v, and the restore %v", err, refusal)
	}
}

func TestALongerListHidesNoErasureOfAClusterThatHasForgottenSome(t *testing.T) {
	d, _ := twoChains(t)
	if err := errors.Join(d.tellOfErasures(t.Context(), 7, erasuresOf("a", "b")), d.tellOfErasures(t.Context(), 7, erasuresOf("c"))); err != nil {
		t.Fatal(err)
	}
	got, err := d.erasures(t.Context(), 7, 0)
	if want := erasuresOf("a", "b", "c"); !slices.Equal(encode(&pb.ErasureList{Erasures: got}), encode(&pb.ErasureList{Erasures: want})) {
		t.Errorf("the destination lists %v, %v", got, err)
	}
}

func TestAnotherClustersBackupsAreLeftAlone(t *testing.T) {
	for _, lost := range []string{"", catalogFile} {
		d, files := twoChains(t)
		files.Swap("data/500/500/unfinished", []byte{1})
		files.Swap(lost, nil)
		before := files.Names()
		erasing, sweeping := d.tellOfErasures(t.Context(), 8, erasuresOf("a")), d.sweep(t.Context(), 8, 1, 1000)
		if erasing == nil || sweeping == nil || !slices.Equal(files.Names(), before) {
			t.Errorf("the erasure gave %v and the sweep %v, and they left %q", erasing, sweeping, files.Names())
		}
	}
}

// Release 0.4.0 may have left such a list.
func TestAnotherClustersListOfErasuresIsIgnored(t *testing.T) {
	d, _ := twoChains(t)
	_, err := d.putErasures(t.Context(), 8, erasuresOf("a", "b"))
	if err = errors.Join(err, d.tellOfErasures(t.Context(), 7, erasuresOf("c"))); err != nil {
		t.Fatal(err)
	}
	if got, err := d.ownersErasures(t.Context()); len(got) != 1 {
		t.Errorf("a restore would leave out %v, %v", got, err)
	}
}

// An erasure is hidden only after the destinations have been told of it.
func TestTheListLearnsWhenItsLastErasureWasHidden(t *testing.T) {
	d, _ := twoChains(t)
	hidden := erasuresOf("a")
	hidden[0].HiddenAt = 70
	if err := errors.Join(d.tellOfErasures(t.Context(), 7, erasuresOf("a")), d.tellOfErasures(t.Context(), 7, hidden)); err != nil {
		t.Fatal(err)
	}
	if got, err := d.erasures(t.Context(), 7, 1); err != nil || got[0].HiddenAt != 70 {
		t.Errorf("the destination lists %v, %v", got, err)
	}
}
