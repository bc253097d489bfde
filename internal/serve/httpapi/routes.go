package httpapi

import (
	"encoding/base64"

	"github.com/ebbkv/ebb/client"
)

// Any node answers any request, but one that does not lead the key's range must pass it on. A caller that sends askRouteHeader
// is then told of the leader in routeHeader, as "ADDRESS,START,END" with the range's bounds in base64. It is only a hint.
const (
	askRouteHeader = "Ebb-Routes"
	routeHeader    = "Ebb-Route"
	// longestBounds keeps an answer's headers within what proxies accept.
	longestBounds = 1 << 10
)

// routeOf returns the hint for a key, or "".
func (c *call) routeOf(key []byte) string {
	if c.Address == "" || len(key) == 0 || c.r.Header[askRouteHeader] == nil {
		return ""
	}
	db := client.Starter{Client: c.DB}
	leader := db.Leader(key)
	if leader == "" || leader == c.Address {
		return ""
	}
	span := db.Range(key)
	if span == nil || len(span.Start)+len(span.End) > longestBounds {
		return ""
	}
	return leader + "," + base64.StdEncoding.EncodeToString(span.Start) + "," + base64.StdEncoding.EncodeToString(span.End)
}

func (c *call) tellRoute(key []byte) {
	if hint := c.routeOf(key); hint != "" {
		c.w.Header()[routeHeader] = []string{hint}
	}
}

// FirstKey returns the key whose leader runs the transaction, or nil if that is not simply the first that it writes.
func (in *TxnRequest) FirstKey() []byte {
	for _, w := range in.Then[:min(1, len(in.Then))] {
		for _, key := range [...]Bytes{w.Put, w.Add, w.Delete} {
			if key != nil {
				return key
			}
		}
	}
	return nil
}
