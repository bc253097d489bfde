// Package httpapi serves Ebb as JSON under /v1/. docs/http.md is its manual.
//
// Each operation is a function from an input struct to a result, which calls the Go client as the logged-in user.
// So the nodes that hold the data check rights and limits exactly as they do for any other client. An operation registers
// from the file of its feature, and the OpenAPI document is generated from its types.
package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// Prefix begins every path of the API.
const Prefix = "/v1/"

// Config is what the API needs from its node.
type Config struct {
	// Connect returns the cluster as the user of an admitted request may use it.
	Connect func(*http.Request) *client.Client
	// DateOf returns cluster time, unless the node has been paused since the request's connection was made.
	DateOf func(*http.Request) (int64, error)
	// HungUp reports whether the caller is known to have closed the request's connection.
	HungUp func(*http.Request) bool
	// AwaitCaller returns the latest moment at which the caller is known to have been there. It first tries for one from since on.
	AwaitCaller func(ctx context.Context, r *http.Request, since Moment) (Moment, error)
	// Now returns the node's clock, and CutOff whether it is out of touch with the cluster.
	Now    func() int64
	CutOff func() bool
	// Date returns the time to tell callers: see route.Router.Date.
	Date func() int64
	// RecordsReadAt returns the timestamp of the latest reading of the meta range that the node has heard of.
	RecordsReadAt func() int64
	// Cluster returns the id of the node's cluster.
	Cluster func() uint64
	// Memory is the node's. Bodies counts the requests and the pages that answer them, and must be apart from it: a call goes
	// on to a node, often this one, where it would otherwise wait for the room that its own body or page holds.
	Memory, Bodies *transport.Memory
	// Address is the one that the node advertises. It is empty at a gateway, whose callers are to stay with it.
	Address string
	// Version is that of the build.
	Version string
	// Taken counts the calls that shortcuts have started, and Running those that they have not answered.
	Taken   atomic.Uint64
	Running atomic.Int64
}

// operation is one method and path.
type operation struct {
	// pattern is as in http.ServeMux. id and summary are for the OpenAPI document.
	pattern, id, summary string
	// changes says that it may have an effect, and keyed that it heeds an Idempotency-Key.
	changes, keyed bool
	// plans says that it reads spans within one timeout, as a fix's preview does.
	plans bool
	// timeout is its default limit. Without one, it lasts for as long as its pages keep coming.
	timeout time.Duration

	in, out reflect.Type
	// lines says that the response has one out on each line.
	lines bool
	serve func(*call) error
}

// change describes an operation that makes one quick change to the cluster's records.
func change(pattern, id, summary string) operation {
	return operation{pattern: pattern, id: id, summary: summary, changes: true, timeout: client.DefaultTimeout}
}

var operations []operation

// register adds an operation that answers with one object.
func register[In, Out any](op operation, run func(*call, *In) (Out, error)) {
	op.in, op.out = reflect.TypeFor[In](), reflect.TypeFor[Out]()
	op.serve = func(c *call) error {
		var in In
		if err := c.read(&in); err != nil {
			return err
		}
		if err := c.identify(&in); err != nil {
			return err
		}
		out, err := withErased(c, &in, run)
		if err == nil {
			c.answer(out)
		}
		return err
	}
	operations = append(operations, op)
}

// registerStream adds an operation that answers with a Line at a time.
func registerStream[In, Line any](op operation, run func(*call, *In, *stream) error) {
	op.in, op.out, op.lines = reflect.TypeFor[In](), reflect.TypeFor[Line](), true
	op.serve = func(c *call) error {
		var in In
		if err := c.read(&in); err != nil {
			return err
		}
		s := &stream{call: c}
		return s.end(run(c, &in, s))
	}
	operations = append(operations, op)
}

// Handler returns the API. Its caller must first check the login, the host, [CheckOrigin] and [CheckCluster].
func Handler(config *Config) http.Handler {
	mux, feeds := http.NewServeMux(), new(atomic.Int64)
	noSuchOperation := func(w http.ResponseWriter, r *http.Request) {
		writeProblem(w, problemf(codeNoSuchOperation, "there is no operation %s %.100s; %sopenapi.json lists them", r.Method, r.URL.Path, Prefix))
	}
	for i := range operations {
		op := &operations[i]
		if path, isGet := strings.CutPrefix(op.pattern, "GET "); isGet && op.lines { // no write of its lines would ever fail, so it would never end
			mux.HandleFunc("HEAD "+path, noSuchOperation)
		}
		mux.HandleFunc(op.pattern, func(w http.ResponseWriter, r *http.Request) {
			c := &call{w: w, feeds: feeds}
			c.begin(config, op, r)
			c.ctx = route.WithPermits(c.ctx, &c.Permits)
			defer c.release()
			c.ctx = client.WithReason(c.ctx, r.Header.Get(reasonHeader))
			err := c.limit()
			if err == nil {
				err = op.serve(c)
			}
			if err != nil {
				c.tellTime()
				writeProblem(w, problemOf(err, op.changes))
			}
		})
	}
	mux.Handle("GET "+Prefix+"openapi.json", describe(config.Version))
	mux.HandleFunc(Prefix, noSuchOperation)
	return mux
}

var origins = http.NewCrossOriginProtection()

// CheckOrigin refuses a request that a browser makes for a page of another origin.
// Unlike a form, even a read is refused: its timing tells the page something, and its work loads the cluster.
func CheckOrigin(r *http.Request) error {
	if origins.Check(&http.Request{Method: http.MethodPost, URL: r.URL, Header: r.Header, Host: r.Host}) != nil {
		return problemf(codeDenied, "a web page of another origin may not use this API")
	}
	return nil
}

// call is one request on its way through an operation.
type call struct {
	*Config
	DB *client.Client
	// Permits are those that this request has been given. A cursor carries one on to the next page, at any node.
	Permits transport.Permits
	op      *operation
	w       http.ResponseWriter
	r       *http.Request
	ctx     context.Context
	began   time.Time
	// feeds counts those that the node is serving.
	feeds *atomic.Int64
	// probe, if set, sends the caller something to acknowledge in the midst of the answer, where AwaitCaller cannot.
	probe func()

	cancel context.CancelFunc
	grant  transport.Grant
	loan   loan
}

// begin sets what every call has, whether the handler serves it or a shortcut.
func (c *call) begin(config *Config, op *operation, r *http.Request) {
	c.Config, c.DB, c.op, c.r, c.ctx, c.began = config, config.Connect(r), op, r, r.Context(), time.Now()
	c.loan.memory = config.Bodies
}

func (c *call) release() {
	c.loan.repay()
	if c.Bodies.Release(c.grant); c.cancel != nil {
		c.cancel()
	}
}

func (c *call) answer(out any) {
	c.tellTime()
	setHeaders(c.w.Header(), jsonType)
	if body, ok := out.(result.Encoded[GetResult]); ok { // which may be long, and need not be checked
		c.w.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
		_, _ = c.Write(append(body, '\n')) // the caller has gone
		return
	}
	// Either the caller has gone or the answer cannot be encoded. Part of it may have been sent, and must not pass for all.
	if json.MarshalEncode(jsontext.NewEncoder(c), out) != nil {
		panic(http.ErrAbortHandler)
	}
}

// Write sends part of a response.
func (c *call) Write(body []byte) (int, error) {
	if len(body) < transport.SmallResponse/4 { // which the connection's buffer takes
		return c.w.Write(body)
	}
	return len(body), inPieces(body, http.NewResponseController(c.w).SetWriteDeadline, c.w.Write)
}

// A caller that takes longer than pieceTime to send or take pieceBytes loses its connection, and the memory that it holds.
const (
	pieceBytes = 64 << 10
	pieceTime  = 10 * time.Second
)

// inPieces writes all of buf, or reads until it is full or the input has ended.
func inPieces(buf []byte, setDeadline func(time.Time) error, move func([]byte) (int, error)) error {
	for len(buf) > 0 {
		_ = setDeadline(time.Now().Add(pieceTime)) // if the connection has closed, move says so
		n, err := move(buf[:min(len(buf), pieceBytes)])
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		buf = buf[n:]
	}
	_ = setDeadline(time.Time{})
	return nil
}

// These are shared among responses, and never modified.
var (
	jsonType, linesType          = []string{"application/json"}, []string{"application/x-ndjson"}
	noSniff, noStore, sameOrigin = []string{"nosniff"}, []string{"no-store"}, []string{"same-origin"}
)

func setHeaders(h http.Header, contentType []string) http.Header {
	h["Content-Type"], h["X-Content-Type-Options"], h["Cache-Control"], h["Cross-Origin-Resource-Policy"] = contentType, noSniff, noStore, sameOrigin
	return h
}
