package auth

import (
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	allow[pb.Request_ListAudit](rule{check: func(u *User, _ *pb.Request) error { return u.Need(pb.Grant_AUDIT, everything) }})
}

// From returns the session of a caller at source.
func (s Session) From(source *pb.Source) Session {
	s.source = source
	return s
}

// Source returns where the caller is.
func (s Session) Source() *pb.Source { return s.source }

// Stamp returns a handler that gives each request the caller's source, whatever it claims. Only a node is believed.
// It connects as a client for its HTTP callers.
func (s Session) Stamp(next Handler) Handler {
	gateway := &pb.Source{Address: s.source.GetAddress(), Via: "gateway"}
	return func(req *pb.Request, done func(*pb.Response)) {
		if req.Token != "" {
			req.Source = gateway
		} else if !s.trusted || req.Source == nil {
			req.Source = s.source
		}
		next(req, done)
	}
}

// NoteRefusal tells the audit log of err, if it is a denial or a failed login. operation must not be the caller's own text.
func (g *Guard) NoteRefusal(s Session, operation string, err error) {
	if err != nil {
		u, _ := s.User() // one who has not logged in has no name
		g.Log.NoteRefusal(u.name(), s.source, operation, err)
	}
}

// notingDenial watches for a denial that depends on a record, such as whose pin it is. No range makes one.
func (g *Guard) notingDenial(u *User, req *pb.Request, done func(*pb.Response)) func(*pb.Response) {
	if kinds.Of(req).Service == kinds.Range {
		return done
	}
	source, op := req.Source, req.Op
	return func(resp *pb.Response) {
		if resp.Error != nil {
			g.Log.NoteRefusal(u.Name, source, operationOf(&pb.Request{Op: op}), resp.Error)
		}
		done(resp)
	}
}

func (u *User) name() string {
	if u == nil {
		return ""
	}
	return u.Name
}

// operationOf returns the name of a request's operation in the protocol.
func operationOf(req *pb.Request) string {
	m := req.ProtoReflect()
	if op := m.WhichOneof(m.Descriptor().Oneofs().ByName("op")); op != nil {
		return string(op.Name())
	}
	return ""
}
