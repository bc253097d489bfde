package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/polledhttp"
)

// A shortcut serves current gets and transactions on the poller's threads, with the handlers' own steps. A scan gets a goroutine.
//
// It admits nobody and refuses nothing. It takes a request only if the handler has admitted one with the same credentials on that
// connection, and if every step up to sending it to a range succeeds without waiting. Any other goes to the handler from the start.

// maxAdmissions bounds the credentials that a connection remembers. One from a proxy may carry those of several users.
const maxAdmissions = 8

// Caller is a connection, as its shortcut needs it.
type Caller interface {
	// Answer is that of polledhttp.Conn. Write may block.
	Answer([]byte)
	Write([]byte) (int, error)
	SetWriteDeadline(time.Time) error
	// HeardSince reports whether Config.AwaitCaller would return at once with a moment from since on.
	HeardSince(since Moment) bool
}

// Shortcut is one connection's. Its methods are called between requests, or by the handler of one.
type Shortcut struct {
	config   *Config
	caller   Caller
	admitted []*admission
}

// credentials are the headers by which a request is admitted. A browser's others never reach a shortcut.
type credentials struct{ host, authorization, cluster string }

// admission is what is kept of a request that has been admitted.
type admission struct {
	credentials
	still func() bool
	// request stands for each later one in turn, and values has its headers, in the order of callHeaders.
	request *http.Request
	values  [len(callHeaders)][1]string
	head    head
}

// callHeaders are the others that its operations read.
var callHeaders = [...]string{sentHeader, timeoutHeader, keyHeader, askRouteHeader}

// NewShortcut returns one that has admitted nobody.
func NewShortcut(config *Config, caller Caller) *Shortcut {
	return &Shortcut{config: config, caller: caller}
}

func credentialsOf(r *http.Request) credentials {
	return credentials{r.Host, r.Header.Get("Authorization"), r.Header.Get(clusterHeader)}
}

func (s *Shortcut) find(c credentials) *admission {
	for _, a := range s.admitted {
		if a.credentials == c {
			return a
		}
	}
	return nil
}

// Knows reports whether there is no need to Admit a request.
func (s *Shortcut) Knows(r *http.Request) bool {
	const longest = 1 << 10
	c := credentialsOf(r)
	// A URL with a host overrides the header, which has then not been checked.
	return r.Close || r.URL.Host != "" || len(c.host)+len(c.authorization)+len(c.cluster) > longest || s.find(c) != nil
}

// Admit takes a request that has been admitted, with a context that lasts as long as its connection. still reports whether it would be now.
func (s *Shortcut) Admit(r *http.Request, still func() bool) {
	a := &admission{credentials: credentialsOf(r), still: still, head: headFor(s.config.Cluster())}
	a.request = (&http.Request{Header: http.Header{}}).WithContext(r.Context())
	s.admitted = append(slices.Delete(s.admitted, 0, len(s.admitted)/maxAdmissions), a)
}

// admit returns the admission of a request, with its headers filled in, or nil.
func (s *Shortcut) admit(r *polledhttp.Request) *admission {
	var c credentials
	var values [len(callHeaders)]string
	for _, f := range r.Fields {
		var to *string
		switch i := slices.IndexFunc(callHeaders[:], f.Is); {
		case i >= 0:
			to = &values[i]
		case f.Is("Host"):
			to = &c.host
		case f.Is("Authorization"):
			to = &c.authorization
		case f.Is(clusterHeader):
			to = &c.cluster
		case f.Is("Origin"), f.Is("Sec-Fetch-Site"), strings.EqualFold(f.Name[:min(len(f.Name), len("Ebb-"))], "Ebb-"):
			return nil
		default:
			continue
		}
		if *to != "" || f.Value == "" {
			return nil
		}
		*to = f.Value
	}
	a := s.find(c)
	if a == nil || !a.still() {
		return nil
	}
	for i, name := range callHeaders {
		if had := a.values[i][0] != ""; had && values[i] == "" {
			delete(a.request.Header, name)
		} else if !had && values[i] != "" {
			a.request.Header[name] = a.values[i][:]
		}
		a.values[i][0] = values[i]
	}
	return a
}

// shortOperation is one that shortcuts serve. take reports whether it has started a call.
type shortOperation struct {
	*operation
	method string
	url    *url.URL
	take   func(*shortCall, *polledhttp.Request) bool
}

var shortOperations = sync.OnceValue(func() (short []shortOperation) {
	takes := map[string]func(*shortCall, *polledhttp.Request) bool{"get": (*shortCall).takeGet, "txn": (*shortCall).takeTxn, "scan": (*shortCall).takeScan}
	for i, op := range operations {
		if method, path, _ := strings.Cut(op.pattern, " "); takes[op.id] != nil {
			short = append(short, shortOperation{&operations[i], method, &url.URL{Path: path}, takes[op.id]})
		}
	}
	return short
})

// shortCall is a call that a shortcut serves.
type shortCall struct {
	call
	caller Caller
	head   *head
	get    GetRequest
}

// Take is polledhttp.Options.Shortcut.
func (s *Shortcut) Take(r *polledhttp.Request) (took bool) {
	i := slices.IndexFunc(shortOperations(), func(op shortOperation) bool { return op.method == r.Method && op.url.Path == r.Path })
	if i < 0 {
		return false
	}
	op, a := shortOperations()[i], s.admit(r)
	if a == nil {
		return false
	}
	a.request.Method, a.request.URL = op.method, op.url
	c := &shortCall{caller: s.caller, head: &a.head}
	c.begin(s.config, op.operation, a.request)
	c.Running.Add(1)
	if took = op.take(c, r); took {
		c.Taken.Add(1)
	} else {
		c.end()
	}
	return took
}

func (c *shortCall) end() {
	c.release()
	c.Running.Add(-1)
}

func (c *shortCall) takeGet(r *polledhttp.Request) bool {
	timeout, err := c.timeout()
	return err == nil && len(r.Body) == 0 && c.readQuery(r.Query, &c.get) == nil && c.startGet(&c.get, timeout, &c.loan, c.answerGet)
}

func (c *shortCall) answerGet(v client.Version, readAt client.Timestamp, err error) {
	if err != nil {
		c.fail(c.get.Key, err)
		return
	}
	c.send(http.StatusOK, c.get.Key, getResultBytes(c.get.Key, v), func(dst []byte) []byte { return appendGetResult(dst, c.get.Key, v, readAt) })
}

func (c *shortCall) takeTxn(r *polledhttp.Request) bool {
	// Half of the time is left as a margin, so that the origin, which looks again, does not wait.
	if c.r.Header[sentHeader] == nil && !c.caller.HeardSince(Moment{Clock: c.Now() - HeardLately.Microseconds()/2}) {
		return false
	}
	in := new(TxnRequest)
	key, err := c.idempotencyKey()
	if err != nil || r.Query != "" || c.limit() != nil || c.holdBody(len(r.Body)) != nil || c.decodeBody(r.Body, in) != nil {
		return false
	}
	return c.startTxn(in, key, func(out *TxnResult, err error) {
		if err != nil {
			c.fail(in.FirstKey(), err)
		} else {
			c.send(http.StatusOK, in.FirstKey(), 0, func(dst []byte) []byte { return appendJSON(dst, out) })
		}
	})
}

func (c *shortCall) takeScan(r *polledhttp.Request) bool {
	in := new(scanParams)
	if len(r.Body) > 0 || c.readQuery(r.Query, in) != nil || c.limit() != nil {
		return false
	}
	c.ctx = route.WithPermits(c.ctx, &c.Permits)
	go func() {
		var body []byte
		page, err := withErased(&c.call, in, (*call).scan)
		if err == nil {
			body, err = json.Marshal(page)
		}
		if err != nil {
			c.fail(nil, err)
		} else {
			c.sendLong(http.StatusOK, nil, len(body)+1, func(dst []byte) []byte { return append(dst, body...) })
		}
	}()
	return true
}

func (c *shortCall) fail(key []byte, err error) {
	p := problemOf(err, c.op.changes)
	c.send(p.status(), key, 0, func(dst []byte) []byte { return appendJSON(dst, Failure{p}) })
}
