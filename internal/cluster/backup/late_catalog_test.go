package backup

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The copy lacks the data file of the backup at 300. Its catalog names the one at 500, which has no file of its own.
func TestCopyWithALateCatalogIsListedAsWhole(t *testing.T) {
	d, _ := tornCopy(t, 0)
	var older, newest pb.BackupManifest
	last := &pb.BackupID{Full: 100, At: 500}
	err := errors.Join(
		d.readSealed(t.Context(), backupPath(manifestFolder, &pb.BackupID{Full: 100, At: 100}), &older),
		d.readSealed(t.Context(), backupPath(manifestFolder, last), &newest))
	newest.Records = older.Records
	err = errors.Join(err,
		d.writeSealed(t.Context(), backupPath(manifestFolder, last), &newest),
		d.writeSealed(t.Context(), catalogFile, &pb.BackupCatalog{Cluster: 7, Newest: []*pb.BackupID{last}}))
	found, listErr := d.Inspect(t.Context(), new(pb.InspectBackup))
	if err = errors.Join(err, listErr); err != nil {
		t.Fatal(err)
	}
	var verdict error
	if chain := found.Chains[0]; chain.Newest.At == last.At && chain.Damage == "" {
		verdict = errors.New("the chain is listed as whole")
	}
	knownbug.Shows(t, "as whole", verdict)
}
