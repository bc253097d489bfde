package backup

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestRestoreGivesNoPinToANewUserOfItsOwnersName(t *testing.T) {
	d, _ := twoChains(t)
	backUp := func(at int64, records ...*pb.MetaRecord) *pb.BackupManifest {
		m := &pb.BackupManifest{Id: &pb.BackupID{Full: 100, At: at}, Settings: new(pb.Settings)}
		w := d.newFile(t.Context(), m.Id, 1, at)
		err := w.add(pb.BackupIndex_RECORDS, nil, &pb.BackupBlock{Records: records})
		if err == nil {
			m.Records, err = w.finish(nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	user := func(name string, added int64) *pb.MetaRecord {
		return &pb.MetaRecord{Key: []byte("cluster/user/" + name), Value: encode(&pb.User{Name: name, Added: added})}
	}
	pin := &pb.MetaRecord{Key: []byte("cluster/pin/p"), Value: encode(&pb.PinRecord{Pin: &pb.Pin{Name: "p", Owner: "support"}})}
	for _, c := range []struct {
		then, now *pb.MetaRecord
		owner     string
	}{
		{user("support", 10), user("support", 10), "support"},
		{user("support", 10), user("support", 150), ""},
		{user("other", 0), user("support", 0), ""},
	} {
		p, got := &Plan{Source: &pb.RestoreSource{At: 100}, Settings: new(pb.Settings)}, new(pb.PinRecord)
		err := d.inherit(t.Context(), p, backUp(100, pin, c.then), backUp(200, c.now), []*pb.MetaRecord{c.now})
		if err == nil {
			err = pb.DecodeStored(got, p.Inheritance.Records[0].Value)
		}
		if err != nil || got.Pin.Owner != c.owner {
			t.Errorf("from %v to %v, the pin is %v, %v", c.then, c.now, got, err)
		}
	}
}
