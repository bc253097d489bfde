package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
)

// head is the headers that are the same in all of a shortcut's answers. net/http sorts them, so those that vary go between the two parts.
type head struct{ before, after string }

func headFor(cluster uint64) head {
	h := setHeaders(http.Header{timeHeader: {""}}, jsonType)
	TellCluster(h, cluster)
	var text strings.Builder
	_ = h.Write(&text) // a builder takes anything
	before, after, _ := strings.Cut(text.String(), timeHeader+": ")
	return head{before, after}
}

// httpDate is the value of the header Date during one second.
type httpDate struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[httpDate]

func dateHeader() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &httpDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}

const (
	// inlineBytes is the most that is encoded by the thread that brings the result, which may be running a node's turn.
	inlineBytes = 16 << 10
	// headBytes is room for any status line and headers but a route.
	headBytes = 512
)

// send ends the call with a body of about so many bytes, which encode appends.
func (c *shortCall) send(status int, key []byte, size int, encode func([]byte) []byte) {
	if size > inlineBytes {
		go c.sendLong(status, key, size, encode)
		return
	}
	response, buf := c.response(status, key, size, encode)
	c.release()
	c.caller.Answer(response)
	transport.Buffers.Put(buf)
	c.Running.Add(-1)
}

// sendLong keeps the answer's memory until the caller has taken it, or has lost its connection.
func (c *shortCall) sendLong(status int, key []byte, size int, encode func([]byte) []byte) {
	response, buf := c.response(status, key, size, encode)
	if inPieces(response, c.caller.SetWriteDeadline, c.caller.Write) == nil {
		transport.Buffers.Put(buf)
	}
	c.end()
	c.caller.Answer(nil)
}

// response returns the whole of one, and the buffer to give back afterwards. The body comes first, since the head has its length.
func (c *shortCall) response(status int, key []byte, size int, encode func([]byte) []byte) (_ []byte, buf *[]byte) {
	hint := c.routeOf(key)
	room := headBytes + len(hint)
	buf = transport.Buffers.Get(room + size)
	whole := append(encode((*buf)[:room]), '\n')

	h := strconv.AppendInt(append(whole[:0:room], "HTTP/1.1 "...), int64(status), 10)
	h = appendAll(h, " ", http.StatusText(status), "\r\n", c.head.before)
	if hint != "" {
		h = appendAll(h, routeHeader, ": ", hint, "\r\n")
	}
	h = strconv.AppendInt(appendAll(h, timeHeader, ": "), c.timeToTell(), 10)
	h = strconv.AppendInt(appendAll(h, c.head.after, "Date: ", dateHeader(), "\r\nContent-Length: "), int64(len(whole)-room), 10)
	h = append(h, "\r\n\r\n"...)
	copy(whole[room-len(h):], h)
	return whole[room-len(h):], buf
}

func appendAll(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = append(dst, text...)
	}
	return dst
}
