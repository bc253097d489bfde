package node

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// fullUntilGone has no room while a file exists.
type fullUntilGone struct {
	vfs.FS
	file string
}

func (f fullUntilGone) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, err := f.Stat(f.file); err == nil {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestFolderOfFormat1IsStampedOnAFullDisk(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewMem()
	must(disk.MkdirAll("data/store/ballast", 0o700))
	body, err := (&pb.Identity{Token: 7, Cluster: 1}).MarshalVT()
	must(err)
	identity := append([]byte(magic+"\x01"), body...)
	identity = binary.BigEndian.AppendUint32(identity, crc32.ChecksumIEEE(identity))
	for name, data := range map[string][]byte{"identity": identity, "store/ballast/0": nil, "store/ballast/1": nil, "store/ballast/2": nil} {
		file, err := disk.Create("data/"+name, vfs.WriteCategoryUnspecified)
		must(err)
		_, err = file.Write(data)
		must(errors.Join(err, file.Close()))
	}

	f, _, err := openFolder(fullUntilGone{disk, "data/store/ballast/1"}, "data", 8)
	must(err)
	id := &pb.Identity{}
	if format, err := f.readFormat(identityFile, id); err != nil || format != sharedFormat || id.Token != 7 {
		t.Errorf("the identity is %v, of format %d (%v)", id, format, err)
	}
	_, err = disk.Stat("data/store/ballast/0") // it was not needed
	must(err)

	f.fs = fullUntilGone{disk, "data/identity"}
	if err := f.stamp(identityFile, id); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("with the ballast used up, the stamp ends with %v", err)
	}
}
