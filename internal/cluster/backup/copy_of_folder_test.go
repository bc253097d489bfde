package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

// tornCopy returns a chain with backups at 100 to 500, whose catalog and data were copied at 200 and whose manifests at the end.
// The backup at 300 has a data file, the records change at 400, and the backup at 500 knows of an erasure if erasures is 1.
func tornCopy(t *testing.T, erasures uint64) (Destination, *objecttest.Memory) {
	files := new(objecttest.Memory)
	d := Destination{rt: sched.Real, store: files.Through(nil), url: "file:///b"}
	file := func(id *pb.BackupID) *pb.BackupFile {
		w := d.newFile(t.Context(), id, 1, id.At)
		err := w.add(pb.BackupIndex_RECORDS, nil, &pb.BackupBlock{Records: []*pb.MetaRecord{{Key: []byte("cluster/user/a"), Value: encode(&pb.User{Name: "a"})}}})
		f, finishErr := w.finish(keys.All())
		if err = errors.Join(err, finishErr); err != nil {
			t.Fatal(err)
		}
		if id.At > 200 {
			files.Swap(f.Name, nil)
		}
		return f
	}
	var records *pb.BackupFile
	err := d.writeSealed(t.Context(), catalogFile, &pb.BackupCatalog{Cluster: 7, Newest: []*pb.BackupID{{Full: 100, At: 200}}})
	for at := int64(100); at <= 500; at += 100 {
		id := &pb.BackupID{Full: 100, At: at}
		m := &pb.BackupManifest{
			Cluster: 7, Id: id, From: at - 100, Files: []*pb.BackupFile{{Span: keys.All()}}, RecordsAt: at + 1,
			Settings: new(pb.Settings), Chain: &pb.BackupChain{Newest: id},
		}
		switch at {
		case 100, 400:
			records = file(id)
		case 300:
			m.Files[0] = file(id)
		case 500:
			m.Erasures = erasures
		}
		m.Records = records
		err = errors.Join(err, d.writeSealed(t.Context(), backupPath(manifestFolder, id), m))
	}
	if err != nil {
		t.Fatal(err)
	}
	return d, files
}

func TestAMomentNeedsNoFileOfALaterBackup(t *testing.T) {
	d, files := tornCopy(t, 0)
	for _, newest := range [][]byte{files.Get("manifests/100/500"), []byte("cut short")} {
		files.Swap("manifests/100/500", newest)
		p, err := d.Plan(t.Context(), 150, false)
		if err != nil || p.Source.Id.At != 200 || p.UsersAt != 301 || !p.Settings.UsersUnconfirmed {
			t.Errorf("the plan is %+v, %v", p, err)
		}
	}
}

func TestACopyIsListedUpToItsLastWholeBackup(t *testing.T) {
	d, _ := tornCopy(t, 0)
	found, err := d.Inspect(t.Context(), new(pb.InspectBackup))
	if err != nil || found.Chains[0].Newest.At != 200 || !strings.Contains(found.Chains[0].Damage, "data/100/300") {
		t.Errorf("it lists %v, %v", found, err)
	}
	if err := d.CheckLatest(t.Context()); !pb.Is(err, pb.Code_CONFLICT) || !strings.Contains(err.Error(), "--at") {
		t.Errorf("restoring the latest moment gave %v", err)
	}
}

func TestACopyThatLacksAnErasureGivesNoMoment(t *testing.T) {
	d, _ := tornCopy(t, 1)
	if _, err := d.Plan(t.Context(), 150, false); !isMissing(err) || !strings.Contains(err.Error(), erasureFile(7, 1)) {
		t.Errorf("without the list, the plan gave %v", err)
	}
	_, err := d.putErasures(t.Context(), 7, erasuresOf("a"))
	if p, planErr := d.Plan(t.Context(), 150, false); err != nil || planErr != nil || !keys.Has(p.Source.Erased, []byte("a")) {
		t.Errorf("with the list, the plan is %+v, %v, %v", p, err, planErr)
	}
}

// The chain before a slow full backup still gets increments. They have later timestamps than it, and earlier records.
func TestUsersComeFromTheBackupThatFinishedLast(t *testing.T) {
	files := new(objecttest.Memory)
	d := Destination{rt: sched.Real, store: files.Through(nil), url: "file:///b"}
	var last *pb.BackupManifest
	for _, b := range []struct{ full, from, at, recordsAt int64 }{{100, 0, 100, 101}, {100, 100, 300, 301}, {200, 0, 200, 400}} {
		id := &pb.BackupID{Full: b.full, At: b.at}
		w := d.newFile(t.Context(), id, 1, id.At)
		err := w.add(pb.BackupIndex_RECORDS, nil, &pb.BackupBlock{Records: []*pb.MetaRecord{{Key: []byte("cluster/user/a"), Value: encode(&pb.User{Name: "a"})}}})
		records, finishErr := w.finish(keys.All())
		last = &pb.BackupManifest{
			Cluster: 7, Id: id, From: b.from, Files: []*pb.BackupFile{{Span: keys.All()}}, Records: records, RecordsAt: b.recordsAt,
			Settings: new(pb.Settings), Chain: &pb.BackupChain{Newest: id},
		}
		err = errors.Join(err, finishErr, d.writeSealed(t.Context(), backupPath(manifestFolder, id), last),
			d.writeSealed(t.Context(), catalogFile, &pb.BackupCatalog{Cluster: 7, Newest: []*pb.BackupID{{Full: 100, At: 100}}}))
		if err != nil {
			t.Fatal(err)
		}
	}
	require := func(usersAt int64, suspended bool) {
		t.Helper()
		for _, at := range []int64{0, 50, 250} {
			if p, err := d.Plan(t.Context(), at, false); err != nil {
				t.Errorf("the moment %d: %v", at, err)
			} else if p.UsersAt != usersAt || p.Settings.UsersUnconfirmed != suspended {
				t.Errorf("the moment %d has the users of %d, suspended: %t", at, p.UsersAt, p.Settings.UsersUnconfirmed)
			}
		}
	}
	require(400, false)
	files.Swap(last.Records.Name, nil)
	require(301, true)

	last.Erasures = 1
	if err := d.writeSealed(t.Context(), backupPath(manifestFolder, last.Id), last); err != nil {
		t.Fatal(err)
	}
	if _, err := d.Plan(t.Context(), 50, false); !isMissing(err) {
		t.Errorf("without the list of erasures that the full backup knows of, the plan gave %v", err)
	}
}
