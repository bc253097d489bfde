package backup

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

// twoChains returns a destination whose first chain got an increment at 400 while the second's full backup, at 350, was being written.
func twoChains(t *testing.T) (Destination, *objecttest.Memory) {
	files, catalog := new(objecttest.Memory), &pb.BackupCatalog{Cluster: 7}
	d := Destination{rt: sched.Real, store: files.Through(nil), url: "file:///b"}
	for _, b := range []struct{ history, full, from, at int64 }{{50, 100, 50, 100}, {50, 100, 100, 200}, {50, 100, 200, 400}, {150, 350, 150, 350}} {
		id := &pb.BackupID{Full: b.full, At: b.at}
		note(catalog, id)
		m := &pb.BackupManifest{
			Cluster: 7, Id: id, From: b.from, Files: []*pb.BackupFile{{Span: keys.All()}}, Records: new(pb.BackupFile), RecordsAt: b.at + 1,
			Settings: new(pb.Settings), Chain: &pb.BackupChain{Newest: id, From: b.history}, Doubts: []*pb.Doubt{{From: 60, To: 70}},
		}
		if err := errors.Join(d.writeSealed(t.Context(), backupPath(manifestFolder, id), m), d.writeSealed(t.Context(), catalogFile, catalog)); err != nil {
			t.Fatal(err)
		}
	}
	return d, files
}

func TestPlanFindsTheBackupOfAMoment(t *testing.T) {
	for _, c := range []struct {
		at         int64
		byDate     bool
		lost, want string
	}{
		{at: 0, want: "chose /100/400"},
		{at: 49, want: "holds the moment"},
		{at: 50, want: "chose /100/100"},
		{at: 65, want: "chose /100/100"},
		{at: 65, byDate: true, want: "give a timestamp"},
		{at: 101, byDate: true, want: "chose /100/200"},
		{at: 200, want: "chose /100/200"},
		{at: 401, want: "holds the moment"},
		{at: 0, lost: "manifests/100/400", want: "manifests/100/400 is missing"},
		{at: 200, lost: "manifests/100/400", want: "chose /100/200"},
		{at: 0, lost: "catalog", want: "catalog is missing"},
		{at: 400, lost: "catalog", want: "chose /100/400"},
	} {
		d, files := twoChains(t)
		files.Swap(c.lost, nil)
		p, err := d.Plan(t.Context(), c.at, c.byDate)
		if err == nil {
			err = errors.New("chose " + backupPath("", p.Source.Id))
		}
		if !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAnotherClusterCannotClaimADestination(t *testing.T) {
	d, files := twoChains(t)
	for range 2 {
		if _, err := d.claim(t.Context(), 8, false); !pb.Is(err, pb.Code_CONFLICT) {
			t.Errorf("got %v", err)
		}
		files.Swap(catalogFile, nil)
	}
	if found, err := d.claim(t.Context(), 7, false); err != nil || len(found.Newest) != 2 || files.Swap(catalogFile, nil) == nil {
		t.Errorf("its own cluster did not write the catalog again: %v, %v", found, err)
	}
}

// One cluster's whole claim comes between each two steps of another's in turn.
func TestOnlyOneClusterClaimsAnEmptyDestination(t *testing.T) {
	for step, overtaken := 1, true; overtaken; step++ {
		files, calls := new(objecttest.Memory), 0
		var second error
		overtaken = false
		_, first := Destination{rt: sched.Real, store: files.Through(func(ctx context.Context) error {
			if calls++; calls == step {
				overtaken = true
				_, second = Destination{rt: sched.Real, store: files.Through(nil)}.claim(ctx, 8, false)
			}
			return nil
		})}.claim(t.Context(), 7, false)
		if overtaken && (first == nil) == (second == nil) {
			t.Errorf("at step %d, the claims ended in %v and %v", step, first, second)
		}
	}
}
