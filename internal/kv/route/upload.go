package route

import "github.com/ebbkv/ebb/internal/base/pb"

// Uploader is a Network that can time and date a long transaction from when the last of it is sent.
type Uploader interface {
	// Upload is Send. date returns the cluster time, or 0 once nobody waits for the answer.
	Upload(address string, req *pb.Request, date func() int64, done func(*pb.Response))
}
