// Package httpcaller calls the HTTP API from Go, for the black-box test and the benchmark. Like the
// TypeScript client, it gives each write an idempotency key and a date, follows routes, and turns to the next node after a failure.
package httpcaller

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// Caller is safe for concurrent use. Its errors are of the client package's kinds.
type Caller struct {
	// TryTimeout, if set, is how long a node gets before a request goes to the next. The first may still be at work on it.
	TryTimeout time.Duration
	// SendsDeadlines tells the node a call's deadline and leaves it to end the request, as the TypeScript and Python clients do.
	// Otherwise the caller hangs up at its deadline, as a plain user of net/http does. That costs a starved cluster far more:
	// see journal/callers-that-hang-up.md. It needs a TryTimeout, which ends a request whose node never answers.
	SendsDeadlines bool
	// FewestInBatch, if set, has fewer calls that have gathered go as requests of their own, as in the TypeScript client.
	FewestInBatch int

	options client.Options
	scheme  string
	http    *http.Client
	turn    atomic.Uint64
	seen    atomic.Int64
	routes  routes
	// gets and txns have a batcher for each endpoint, and under "" one for any. They are nil unless calls go in batches.
	gets, txns map[string]*batcher
}

// New returns a caller of the endpoints in options, with their TLS and token.
func New(options client.Options, batches bool) *Caller {
	c := &Caller{options: options, scheme: "http://", http: &http.Client{Transport: &http.Transport{TLSClientConfig: options.TLS, MaxIdleConnsPerHost: 1024}}}
	if c.seen.Store(1); options.TLS != nil {
		c.scheme = "https://"
	}
	if batches {
		c.gets, c.txns = map[string]*batcher{}, map[string]*batcher{}
		for _, node := range append([]string{""}, options.Endpoints...) {
			c.gets[node], c.txns[node] = &batcher{Caller: c, node: node}, &batcher{Caller: c, node: node}
		}
	}
	return c
}

// Close drops the caller's connections.
func (c *Caller) Close() error {
	c.http.CloseIdleConnections()
	return nil
}

// TxnResult is httpapi.TxnResult, in a form that can be decoded.
type TxnResult struct {
	Succeeded bool             `json:"succeeded"`
	At        client.Timestamp `json:"at"`
	Sums      []result.Sum     `json:"sums"`
	Reads     []result.Row     `json:"reads"`
	Replayed  bool             `json:"replayed"`
}

type problem struct {
	httpapi.Problem
	Txn *TxnResult `json:"txn"`
}

// answer is a line of a batch, or the body of an error.
type answer struct {
	Index int                `json:"index"`
	Get   *httpapi.GetResult `json:"get"`
	Txn   *TxnResult         `json:"txn"`
	Error *problem           `json:"error"`
	Route string             `json:"route"`
}

// refusal is an error that a node has given.
type refusal struct {
	error
	*problem
}

func (r refusal) Error() string { return r.Message }
func (r refusal) Unwrap() error { return r.error }

func (p *problem) err() error {
	if p == nil {
		return nil
	}
	e := &client.Error{Kind: p.Code.Kind(), Message: p.Message, Earliest: p.Earliest}
	if p.Outcome == "unknown" {
		e.Kind = client.ErrUnknownOutcome
	}
	return refusal{e, p}
}

// lost is the error of a request that got no answer.
func lost(err error) error {
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return fmt.Errorf("%w: %w", client.ErrUnknownOutcome, err)
}

// ask makes one request, and decodes its answer into out. It returns when ctx ends, even if the request goes on.
func (c *Caller) ask(ctx context.Context, node, path string, body any, key string, out any) error {
	deadline, _ := ctx.Deadline()
	if !c.SendsDeadlines {
		return c.send(ctx, deadline, node, path, body, key, into(out))
	}
	var text jsontext.Value // a late answer must not touch out
	done := make(chan error, 1)
	go func() { done <- c.send(context.WithoutCancel(ctx), deadline, node, path, body, key, into(&text)) }()
	select {
	case err := <-done:
		if err != nil {
			return err
		}
		return json.Unmarshal(text, out)
	case <-ctx.Done():
		return lost(ctx.Err())
	}
}

// send makes one request of a node, or of the next if that is "", and passes the body of a success to read. deadline is the call's, or zero.
func (c *Caller) send(ctx context.Context, deadline time.Time, node, path string, body any, key string, read func(io.Reader) error) (err error) {
	if c.TryTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.TryTimeout)
		defer cancel()
	}
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		encoded, _ = json.Marshal(body) // the API's own types always encode
	}
	if node == "" {
		node = c.options.Endpoints[c.turn.Add(1)%uint64(len(c.options.Endpoints))]
	}
	defer func() {
		if errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrUnavailable) {
			c.routes.forget(node)
		}
	}()
	r, err := http.NewRequestWithContext(ctx, method, c.scheme+node+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	r.GetBody = nil // or net/http would resend a request that has a key, and hide that the first may have applied
	r.Header.Set("Authorization", "Bearer "+c.options.Token)
	r.Header.Set("Ebb-Routes", "1")
	if r.Header.Set("Ebb-Sent", strconv.FormatInt(c.seen.Load(), 10)); key != "" {
		r.Header.Set("Idempotency-Key", key)
	}
	if c.SendsDeadlines && !deadline.IsZero() {
		r.Header.Set("Ebb-Timeout-Ms", strconv.FormatInt(max(0, time.Until(deadline).Milliseconds())+1, 10))
	}
	response, err := c.http.Do(r)
	if err != nil {
		return lost(err)
	}
	defer response.Body.Close()
	if now, _ := strconv.ParseInt(response.Header.Get("Ebb-Time"), 10, 64); now > c.seen.Load() {
		c.seen.Store(now)
	}
	c.routes.learn(response.Header.Get("Ebb-Route"), c.options.Endpoints)
	var failure answer
	if response.StatusCode == http.StatusOK {
		err = read(response.Body)
	} else {
		err = json.UnmarshalRead(response.Body, &failure)
	}
	if err != nil {
		return lost(err)
	}
	return failure.Error.err()
}

func into(out any) func(io.Reader) error {
	return func(body io.Reader) error { return json.UnmarshalRead(body, out) }
}

// persist tries until it has an answer, or ctx ends. A refusal of one try says nothing of an earlier one that was lost.
func persist(ctx context.Context, writes bool, try func() error) error {
	doubt := false
	for pause := time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		err := try()
		if r, ok := errors.AsType[refusal](err); err == nil || ok && r.Txn != nil {
			return err
		}
		unknown := errors.Is(err, client.ErrUnknownOutcome)
		doubt = doubt || unknown
		switch again := unknown || errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrFuture); {
		case again && sched.Sleep(ctx, sched.Real, pause):
		case doubt && writes:
			return &client.Error{Kind: client.ErrUnknownOutcome, Message: err.Error()}
		case unknown:
			return &client.Error{Kind: client.ErrUnavailable, Message: err.Error()}
		default:
			return err
		}
	}
}

// Read makes a request that changes nothing. It is a POST if it has a body.
func Read[Out any](ctx context.Context, c *Caller, path string, body any) (out *Out, err error) {
	err = persist(ctx, false, func() error {
		out = new(Out)
		return c.ask(ctx, "", path, body, "", out)
	})
	return out, err
}

func pathOfGet(key []byte) string { return "/v1/get?key=" + url.QueryEscape(string(key)) }

// Get reads a key's current version.
func (c *Caller) Get(ctx context.Context, key []byte) (out *httpapi.GetResult, err error) {
	node := c.routes.leaderOf(key)
	err = persist(ctx, false, func() error {
		defer func() { node = "" }()
		if c.gets == nil {
			return c.ask(ctx, node, pathOfGet(key), nil, "", &out)
		}
		got, err := c.gets[node].call(ctx, httpapi.BatchCall{Get: &httpapi.GetRequest{Key: key}})
		out = got.Get
		return err
	})
	return out, err
}

// Scan follows a scan's cursors until it is complete or, if limit is not 0, has that many rows.
func (c *Caller) Scan(ctx context.Context, query url.Values, limit int) (rows []result.Row, at client.Timestamp, _ error) {
	for {
		if limit > 0 {
			query.Set("limit", strconv.Itoa(limit-len(rows)))
		}
		page, err := Read[struct {
			httpapi.Page[result.Row]
			Items []result.Row `json:"items"`
		}](ctx, c, "/v1/scan?"+query.Encode(), nil)
		if rows = append(rows, page.Items...); err != nil || page.Complete || len(rows) == limit {
			return rows, page.AsOf, err
		}
		query.Set("cursor", page.Cursor)
	}
}

// NewKey returns an idempotency key that nobody has used, marked as a client marks those that it makes up.
func (c *Caller) NewKey() string { return keys.DatedKey(c.seen.Load(), rand.Text()) }

// Txn runs a transaction. If it was decided, there is a result even beside an error.
func (c *Caller) Txn(ctx context.Context, txn *httpapi.TxnRequest, key string) (out *TxnResult, err error) {
	node := c.routes.leaderOf(txn.FirstKey())
	err = persist(ctx, len(txn.Then)+len(txn.Else) > 0, func() error {
		defer func() { node = "" }()
		if c.txns == nil {
			return c.ask(ctx, node, "/v1/txn", txn, key, &out)
		}
		got, err := c.txns[node].call(ctx, httpapi.BatchCall{Txn: txn, IdempotencyKey: &key})
		out = got.Txn
		return err
	})
	if r, ok := errors.AsType[refusal](err); ok {
		return r.Txn, err
	} else if err != nil {
		return nil, err
	}
	return out, nil
}

// Bytes returns whichever of two twin members is set.
func Bytes(text *string, binary []byte) []byte {
	if text != nil {
		return []byte(*text)
	}
	return binary
}
