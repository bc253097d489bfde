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
		if _, err := d.claim(t.Context(), 8, false, noProbe); !pb.Is(err, pb.Code_CONFLICT) {
			t.Errorf("got %v", err)
		}
		files.Swap(catalogFile, nil)
	}
	if found, err := d.claim(t.Context(), 7, false, noProbe); err != nil || len(found.Newest) != 2 || files.Swap(catalogFile, nil) == nil {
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
				_, second = Destination{rt: sched.Real, store: files.Through(nil)}.claim(ctx, 8, false, noProbe)
			}
			return nil
		})}.claim(t.Context(), 7, false, noProbe)
		if overtaken && (first == nil) == (second == nil) {
			t.Errorf("at step %d, the claims ended in %v and %v", step, first, second)
		}
	}
}

func noProbe(context.Context, Destination) error { return nil }

func TestAFolderThatIsNotSharedIsNotClaimed(t *testing.T) {
	files, unshared := new(objecttest.Memory), errors.New("another node does not see it")
	_, err := Destination{rt: sched.Real, store: files.Through(nil)}.claim(t.Context(), 7, false, func(context.Context, Destination) error { return unshared })
	if !errors.Is(err, unshared) || len(files.Names()) > 0 {
		t.Errorf("the claim gave %v, and left %q", err, files.Names())
	}
}

// The cluster may have gone back to copies of its disks between two chains.
func TestADamagedChainIsPassedOverOnlyForOneOfTheSameHistory(t *testing.T) {
	for continues, passes := range map[int64]bool{0: false, 100: true} {
		d, files := twoChains(t)
		files.Swap("manifests/100/100", nil)
		m, err := d.manifest(t.Context(), &pb.BackupID{Full: 350, At: 350})
		m.Chain.Continues = continues
		if err = errors.Join(err, d.writeSealed(t.Context(), "manifests/350/350", m)); err != nil {
			t.Fatal(err)
		}
		for _, after := range []int64{0, 100} {
			if _, err := d.PlanAfter(t.Context(), after, 200, false); (err == nil) != passes {
				t.Errorf("with a chain that continues %d, the plan after %d gave %v", continues, after, err)
			}
		}
	}
	chains := []*pb.BackupID{{Full: 100, At: 400}, {Full: 350, At: 350}}
	for recorded, want := range map[int64]int64{400: 100, 200: 0} {
		if got := continued(&pb.BackupChain{Newest: &pb.BackupID{Full: 100, At: recorded}}, chains, 350); got != want {
			t.Errorf("with its last backup recorded at %d, a new chain continues %d", recorded, got)
		}
	}
}

func TestTheChainWithTheLatestMomentNeverExpires(t *testing.T) {
	for at, want := range map[int64]bool{350: false, 450: true} {
		if got := oldestExpires([]*pb.BackupID{{Full: 100, At: 400}, {Full: 350, At: at}}, 1000); got != want {
			t.Errorf("beside a chain that ends at %d, it expires: %v", at, got)
		}
	}
}

func TestUsersAreSuspendedAsInTheBackupThatTheyComeFrom(t *testing.T) {
	for suspendedAt, want := range map[int64]bool{400: true, 200: false} {
		d, _ := twoChains(t)
		id := &pb.BackupID{Full: 100, At: suspendedAt}
		m, err := d.manifest(t.Context(), id)
		m.Settings.UsersUnconfirmed = true
		if err = errors.Join(err, d.writeSealed(t.Context(), backupPath(manifestFolder, id), m)); err != nil {
			t.Fatal(err)
		}
		if p, err := d.Plan(t.Context(), 200, false); err != nil || p.Settings.UsersUnconfirmed != want {
			t.Errorf("with the users suspended at %d, the plan is %+v, %v", suspendedAt, p, err)
		}
	}
}
