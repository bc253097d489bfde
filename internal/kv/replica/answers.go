package replica

import "github.com/ebbkv/ebb/internal/base/pb"

// smallAnswer is how many bytes of values a request may gather without counting them.
const smallAnswer = 256 << 10

// Answers is a node's memory for the answers that it is reading or sending. It is safe for concurrent use.
type Answers interface {
	// GrowAnswer reserves more bytes for an answer that holds some already, or reports that there is no room.
	GrowAnswer(held, more int64) bool
	// HoldAnswer gives bytes back, if they are negative.
	HoldAnswer(bytes int64)
}

// loan is the room that a get has taken for its values. It lasts until the request is answered, when its connection counts them.
type loan struct {
	from Answers
	to   *Request
	held int64
}

// cover reserves room for an answer that has come to size bytes. It may run off the loop, before the request's reply.
func (l *loan) cover(size int) bool {
	more := int64(size) - l.held
	if l.from == nil || more < smallAnswer {
		return true
	}
	if !l.from.GrowAnswer(l.held, more) {
		return false
	}
	if done := l.to.Done; l.held == 0 {
		l.to.Done = func(response *pb.Response) {
			l.from.HoldAnswer(-l.held)
			done(response)
		}
	}
	l.held += more
	return true
}
