package httpapi

import (
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

// stream is a response with one JSON object on each line.
type stream struct {
	*call
	// pending has the lines that have yet to be sent. begun says that the status has been.
	pending []byte
	begun   bool
	// inLine says that the last line is not finished. broken is why a spill failed.
	inLine bool
	broken error
}

// spill sends what has been appended to pending, once that fills a piece. After a failure it only drops it.
func (s *stream) spill(pending []byte) []byte {
	if len(pending) < pieceBytes {
		return pending
	}
	if s.pending = pending; s.broken == nil {
		s.broken = s.flush()
	}
	return s.pending[:0]
}

// flush sends the queued lines now.
func (s *stream) flush() error {
	if err := s.sendPending(); err != nil {
		return err
	}
	conn := http.NewResponseController(s.w)
	_ = conn.SetWriteDeadline(time.Now().Add(pieceTime))
	defer func() { _ = conn.SetWriteDeadline(time.Time{}) }()
	return conn.Flush()
}

func (s *stream) sendPending() error {
	if !s.begun {
		s.begun = true
		s.tellTime()
		setHeaders(s.w.Header(), linesType).Set("X-Accel-Buffering", "no") // or nginx holds lines back, and the stream seems silent
	}
	_, err := s.Write(s.pending)
	if s.pending = s.pending[:0]; cap(s.pending) > 4*pieceBytes {
		s.pending = nil // or a feed would keep room for its longest line for as long as it ran
	}
	return err
}

// end finishes the response. It returns a failure that can still be given as the status. Any other is sent as the last
// line, and the connection is then broken off, so that even a caller who ignores that line sees the response as incomplete.
func (s *stream) end(failure error) error {
	if failure != nil && !s.begun && len(s.pending) == 0 {
		return failure
	}
	if s.inLine { // nothing may follow, or a part of the line could pass for all
		panic(http.ErrAbortHandler)
	}
	if failure != nil {
		line, _ := json.Marshal(Failure{problemOf(failure, s.op.changes)}) // all its text is UTF-8
		s.pending = append(append(s.pending, line...), '\n')
		_ = s.flush()
		panic(http.ErrAbortHandler)
	}
	_ = s.sendPending() // the caller has gone
	return nil
}
