package httpapi

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// callHeader is the same in every copy of a change to the cluster's records. It holds the time at which the call began, a dash,
// and any unique text. The time lets the records drop the call's receipt after a minute, and refuse its copies from then on.
const callHeader = "Ebb-Call"

// identify has the call's change made at most once for all the requests with the same callHeader, login and input.
func (c *call) identify(in any) error {
	values := c.r.Header[callHeader]
	if values == nil {
		return nil
	}
	if !c.op.changes || c.op.keyed {
		return invalid("the header %s is not for this operation; a transaction or a rewind takes %s", callHeader, keyHeader)
	}
	digits, unique, _ := strings.Cut(values[0], "-")
	start, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || unique == "" || len(values) > 1 {
		return invalid("the header %s must be one timestamp, a dash, and some text that no other call has", callHeader)
	}
	input, err := json.Marshal(in)
	if err != nil {
		return invalid("a parameter that must be text is not UTF-8")
	}
	sum := sha256.Sum256(fmt.Appendf(input, "%q %q %q", values[0], c.op.id, c.r.Header.Get("Authorization")))
	c.ctx = route.WithIdentity(c.ctx, &pb.Call{Client: binary.BigEndian.Uint64(sum[:]), Sequence: binary.BigEndian.Uint64(sum[8:]), Start: start})
	return nil
}
