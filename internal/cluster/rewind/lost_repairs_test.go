package rewind

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func TestRestoreToBeforeRepairsWereConfirmedDoubtsThemAgain(t *testing.T) {
	const recovered, confirmed = 20, 30
	for at, want := range map[int64]int64{recovered - 1: recovered, confirmed - 1: recovered, confirmed: 0} {
		value, _ := (&pb.Gap{After: confirmed, Until: recovered}).MarshalVT()
		r := &pb.MetaRecord{Key: []byte(lostRepairsKey), Value: value}
		if err := RestoreRecord(r, at, nil); err != nil {
			t.Fatal(err)
		}
		if got, err := inDoubtUntil(meta.Entry{Value: r.Value, At: 1}); got != want || err != nil {
			t.Errorf("restored as of %d, the records are in doubt until %d (%v), want %d", at, got, err, want)
		}
	}
}
