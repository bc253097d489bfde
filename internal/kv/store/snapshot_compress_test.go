package store

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestPiecesAreDecompressedOrRefused(t *testing.T) {
	in, want := &incoming{offer: &pb.SnapshotChunk{Range: &pb.Range{Id: 2}}}, bytes.Repeat([]byte("invoice"), 1000)
	chunk := &pb.SnapshotChunk{Data: want}
	compressChunk(chunk)
	if got, err := in.dataOf(chunk); err != nil || !bytes.Equal(got, want) || len(chunk.Data) > len(want)/10 {
		t.Fatalf("%d bytes came back as %d: %v", len(chunk.Data), len(got), err)
	}
	for name, data := range map[string][]byte{"cut short": chunk.Data[:len(chunk.Data)-1], "empty": nil, "huge": binary.AppendUvarint(nil, 1<<31)} {
		if _, err := in.dataOf(&pb.SnapshotChunk{Data: data, Compressed: true}); !pb.Is(err, pb.Code_INVALID) || cap(in.buffer) > mostUncompressed {
			t.Errorf("a piece that is %s gave %v", name, err)
		}
	}
}
