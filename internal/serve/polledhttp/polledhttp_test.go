package polledhttp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/transport/socket"
)

const (
	get  = "GET /a?k=%20#x HTTP/1.1\r\nHost: h\r\nx-Y: \t z \r\nConnection: Keep-Alive\r\n\r\n"
	post = "POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\n\r\nabc"
	// lent is plain, but the shortcut leaves it.
	lent = "POST /lent HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n\r\n"
)

// streams has some requests, and how many the shortcut must take if they come between a get and a post.
var streams = map[string]int{
	get + post + get:         4,
	lent + get + lent + post: 3,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: " + fmt.Sprint(len(get)) + "\r\n\r\n" + get:          2,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: 100000\r\n\r\n" + strings.Repeat(get, 2000)[:100000]: 1,
	"POST /b HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx":                  1,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 1\r\n\r\nx":                     1,
	"GET /a HTTP/1.1\r\nHost: h\r\nFolded: a\r\n b\r\n\r\n":                                              1,
	"GET /a HTTP/1.1\nHost: h\n\n":                                                                                   1,
	"GET http://other/a HTTP/1.1\r\nHost: h\r\n\r\n":                                                                 1,
	"OPTIONS * HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nx":                                                    1,
	"POST /b HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n":                           0,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n":      0,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\nTransfer-Encoding : chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n":     0,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\nContent-Length: " + fmt.Sprint(len(get)) + "\r\n\r\n" + get: 0,
	"POST /b HTTP/1.1\r\nHost: h\r\nContent-Length: +1\r\n\r\nx":                                                     0,
	"POST /b HTTP/1.1\r\nHost: h\r\nExpect: more\r\nContent-Length: 1\r\n\r\nx":                                      0,
	"GET /a HTTP/1.1\r\nHost: h\r\nHost: i\r\n\r\n":                                                                  0,
	"GET /a HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n":                                                        0,
	"GET /a HTTP/1.0\r\nHost: h\r\n\r\n":                                                                             0,
	"GET /a HTTP/1.1\r\nHost: h\r\nLong: " + strings.Repeat("x", 2*maxHead) + "\r\n\r\n":                             1,
	"GET /a HTTP/1.1\r\nHost: h\r\nBare: a\rContent-Length: 1\r\n\r\n":                                               0,
}

func FuzzPlainRequestIsWhatNetHTTPReads(f *testing.F) {
	for stream := range streams {
		f.Add([]byte(stream))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var ours Request
		size := ours.parse(data)
		if size == 0 || size > len(data) {
			return
		}
		rest := bufio.NewReader(bytes.NewReader(data))
		theirs, err := http.ReadRequest(rest)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(theirs.Body)
		left, _ := io.ReadAll(rest)
		header := http.Header{}
		for _, f := range ours.Fields {
			header.Add(f.Name, f.Value)
		}
		theirs.Header.Set("Host", theirs.Host)
		for _, name := range []string{"Content-Length", "Connection", "Cache-Control"} { // it makes the last from Pragma
			theirs.Header.Del(name)
			header.Del(name)
		}
		if err != nil || theirs.Close || theirs.Method != ours.Method || theirs.URL.Path != ours.Path || theirs.URL.RawQuery != ours.Query ||
			!bytes.Equal(body, ours.Body) || len(left) != len(data)-size || !maps.EqualFunc(header, theirs.Header, slices.Equal) {
			t.Fatalf("got %+v of %d bytes, and net/http %+v, %q, %v", ours, size, theirs, body, err)
		}
	})
}

// echo is a server of one connection, which notes each request and answers with that note.
type echo struct {
	caller *net.TCPConn
	closed chan struct{}

	mu    sync.Mutex
	notes []string
	taken int
}

// once is a listener that has one connection.
type once struct {
	net.Listener
	conn net.Conn
}

func (l *once) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (e *echo) note(taken int, method, path, query string, body []byte) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.notes, e.taken = append(e.notes, fmt.Sprintf("%s %s %s %q", method, path, query, body)), e.taken+taken
	return e.notes[len(e.notes)-1]
}

// newEcho uses net/http alone if options is nil.
func newEcho(t testing.TB, options *Options) *echo {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	e := &echo{caller: must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn), closed: make(chan struct{})}
	t.Cleanup(func() { _ = e.caller.SetLinger(0); _ = e.caller.Close() })
	conn := must(listener.Accept())
	var polled *Conn
	if options != nil {
		options.HungUp, options.Shortcut = func() {}, func(r *Request) bool {
			if r.Path == "/lent" || !slices.Contains(r.Fields, Field{"Host", "h"}) {
				return false
			}
			note := e.note(1, r.Method, r.Path, r.Query, r.Body)
			if response := fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(note), note); r.Method == http.MethodGet {
				polled.Answer(response)
			} else {
				go polled.Answer(response)
			}
			return true
		}
		polled = New(conn, *options)
		polled.Start()
		conn = polled
	}
	server := &http.Server{
		DisableGeneralOptionsHandler: true, ErrorLog: log.New(io.Discard, "", 0), IdleTimeout: time.Minute,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if polled != nil {
				polled.Track(state)
			}
			if state == http.StateClosed {
				close(e.closed)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if polled != nil {
				polled.Begin(r)
			}
			if body, err := io.ReadAll(r.Body); err == nil {
				_, _ = io.WriteString(w, e.note(0, r.Method, r.URL.Path, r.URL.RawQuery, body))
			}
		}),
	}
	if options != nil && options.IdleTimeout != 0 {
		server.IdleTimeout = options.IdleTimeout
	}
	_ = server.Serve(&once{listener, conn})
	return e
}

// send writes a stream in pieces, and ends it once it has so many answers or the connection has closed. It returns their bodies.
func (e *echo) send(stream string, piece, awaited int) (answers []string) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		for p := range slices.Chunk([]byte(stream), piece) {
			_, _ = e.caller.Write(p)
		}
	}()
	for in := bufio.NewReader(e.caller); len(answers) < awaited; {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			break
		}
		body, _ := io.ReadAll(response.Body)
		if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
			answers = append(answers, string(body))
		}
	}
	go func() { _, _ = io.Copy(io.Discard, e.caller) }()
	<-written
	_ = e.caller.CloseWrite()
	<-e.closed
	return answers
}

func newPoller(t testing.TB) *socket.Poller {
	poller := must(socket.NewPoller(2))
	t.Cleanup(poller.Close)
	return poller
}

// reference returns the requests that net/http finds in a stream.
func reference(t testing.TB, stream string) []string {
	e := newEcho(t, nil)
	e.send(stream, len(stream), 0)
	return e.notes
}

func TestStreamsAreServedAsByNetHTTP(t *testing.T) {
	for _, poller := range []*socket.Poller{nil, newPoller(t)} {
		for stream, taken := range streams {
			stream = get + stream + post
			want := reference(t, stream)
			for _, piece := range []int{len(stream), 1 + len(stream)/200} {
				e := newEcho(t, &Options{Poller: poller})
				answers := e.send(stream, piece, len(want))
				// After a request that it refuses, the server may reset the connection before the answers have been read.
				if !slices.Equal(e.notes, want) || !slices.Equal(answers, want[:len(answers)]) || taken > 0 && len(answers) < len(want) {
					t.Errorf("%.200q in pieces of %d: served %.80q, answered %.80q, want %.80q", stream, piece, e.notes, answers, want)
				}
				if piece == len(stream) && len(stream) < 1<<10 && e.taken != taken {
					t.Errorf("%.200q: the shortcut took %d, want %d", stream, e.taken, taken)
				}
			}
		}
	}
}

// withoutStrayBreaks cuts a stream at a line break between requests. net/http allows those only after a POST that it has seen.
func withoutStrayBreaks(stream string) string {
	source := strings.NewReader(stream)
	for in := bufio.NewReader(source); ; {
		rest := stream[len(stream)-source.Len()-in.Buffered():]
		if strings.HasPrefix(rest, "\r") || strings.HasPrefix(rest, "\n") {
			return stream[:len(stream)-len(rest)]
		}
		r, err := http.ReadRequest(in)
		if err != nil || r.Body.Close() != nil {
			return stream
		}
	}
}

func FuzzStreamIsServedAsByNetHTTP(f *testing.F) {
	for stream := range streams {
		if len(stream) < 1<<10 {
			f.Add(stream+post, uint8(len(stream)))
		}
	}
	poller := newPoller(f)
	f.Fuzz(func(t *testing.T, stream string, piece uint8) {
		stream = withoutStrayBreaks(get + stream)
		want, e := reference(t, stream), newEcho(t, &Options{Poller: poller})
		// The last is left out, since it may be whole only once the stream has ended. An answer to HEAD would be misread.
		awaited := len(want) - 1
		if strings.Contains(stream, "HEAD") {
			awaited = 0
		}
		if e.send(stream, 1+int(piece)*int(piece), awaited); !slices.Equal(e.notes, want) {
			t.Fatalf("served %q, want %q", e.notes, want)
		}
	})
}

func TestStrayLineBreakAfterABodyIsSkipped(t *testing.T) {
	stream := get + post + "\r\n" + get
	if answers := newEcho(t, &Options{Poller: newPoller(t)}).send(stream, len(stream), 3); len(answers) != 3 {
		t.Fatalf("got %q", answers)
	}
}

func TestBodyThatTrailsIsLeftToNetHTTP(t *testing.T) {
	e := newEcho(t, &Options{Poller: newPoller(t)})
	must(io.WriteString(e.caller, get+post[:len(post)-1]))
	time.Sleep(4 * bodyPatience)
	if answers := e.send("c"+get, 1<<10, 3); !slices.Equal(answers, reference(t, get+post+get)) {
		t.Fatalf("got %q", answers)
	}
}

func TestConnectionClosesOnceItsShortcutIsIdle(t *testing.T) {
	e := newEcho(t, &Options{Poller: newPoller(t), IdleTimeout: 200 * time.Millisecond})
	must(io.WriteString(e.caller, get+get))
	all := must(io.ReadAll(e.caller))
	if <-e.closed; bytes.Count(all, []byte("200 OK")) != 2 || e.taken != 1 {
		t.Fatalf("got %q", all)
	}
}

func TestCallerThatTakesNoAnswersIsNotReadOn(t *testing.T) {
	e := newEcho(t, &Options{Poller: newPoller(t)})
	many := []byte(strings.Repeat(get, 1000))
	for sent := 0; ; sent += len(many) {
		_ = e.caller.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		if _, err := e.caller.Write(many); err != nil {
			return
		} else if sent > 128<<20 {
			t.Fatal("the server has taken more than the kernel could hold")
		}
	}
}
