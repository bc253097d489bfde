package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// FirstKey returns the key whose range serves a request, which must have passed Check.
func FirstKey(req *pb.Request) []byte {
	k := Of(req)
	if k.Key != nil {
		return k.Key(req)
	}
	return k.Spans(req)[0].Start
}

// Spans returns the set of keys that a request to a range touches.
func Spans(req *pb.Request) []*pb.Span {
	k := Of(req)
	if k.Spans != nil {
		return k.Spans(req)
	}
	return []*pb.Span{keys.Point(k.Key(req))}
}

// Extent is the keys that a request needs in one range: from First, through Last or up to the end of End.
// It takes no allocation to describe a get or a transaction this way.
type Extent struct {
	First, Last []byte
	End         *pb.Span
}

// Within reports whether a span that holds the first key holds them all.
func (e Extent) Within(span *pb.Span) bool {
	return keys.Below(e.Last, span.End) && (e.End == nil || keys.Encloses(span, e.End))
}

// ExtentOf returns what the router must find a range for. It refuses a request that names no key.
func ExtentOf(req *pb.Request) (Extent, error) {
	switch k := Of(req); {
	case k.Extent != nil:
		return k.Extent(req)
	case k.Spans != nil:
		return extentOfSet(k.Spans(req))
	case k.Key != nil:
		return Extent{First: k.Key(req)}, nil
	}
	return extentOfSet(nil)
}

func extentOfSet(set []*pb.Span) (Extent, error) {
	if len(set) == 0 {
		return Extent{}, pb.Errorf(pb.Code_INVALID, "the request names no key, so it has no range")
	}
	return Extent{First: set[0].GetStart(), End: set[len(set)-1]}, nil
}

// Narrowed returns a wide request's operation on some of its spans, or nil if it cannot be divided.
func Narrowed(req *pb.Request, spans []*pb.Span) *pb.Request {
	part := &pb.Request{Clock: req.Clock, TimeoutMs: req.TimeoutMs, Pinned: req.Pinned, User: req.User}
	if narrow := Of(req).Narrow; narrow != nil {
		narrow(req, part, spans)
	}
	if part.Op == nil {
		return nil
	}
	return part
}

func isSet(spans ...*pb.Span) bool { return len(spans) > 0 && keys.IsSet(spans) }
