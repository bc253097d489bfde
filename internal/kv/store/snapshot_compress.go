package store

import (
	"github.com/klauspost/compress/s2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// mostUncompressed bounds what a receiver allocates for a piece. A larger one, which is a single entry, travels as it is.
const mostUncompressed = 8 << 20

func compressChunk(chunk *pb.SnapshotChunk) {
	chunk.Data, chunk.Compressed = s2.Encode(nil, chunk.Data), true //nolint:staticcheck // S2 is part of the protocol
}

// dataOf returns a piece's data, which is valid until the snapshot's next piece.
func (in *incoming) dataOf(chunk *pb.SnapshotChunk) ([]byte, error) {
	if !chunk.Compressed {
		return chunk.Data, nil
	}
	size, err := s2.DecodedLen(chunk.Data)
	if err == nil && size <= mostUncompressed {
		if in.buffer, err = s2.Decode(in.buffer, chunk.Data); err == nil {
			return in.buffer, nil
		}
	}
	return nil, pb.Errorf(pb.Code_INVALID, "snapshot of range %d has a piece that cannot be decompressed", in.offer.Range.Id)
}
