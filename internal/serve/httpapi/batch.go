package httpapi

import (
	"context"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
)

func init() {
	registerStream[BatchRequest, BatchAnswer](operation{
		pattern: "POST /v1/batch", id: "batch", changes: true, timeout: client.DefaultTimeout,
		summary: "Run unrelated gets and transactions side by side, and get a line for each as it ends",
	}, (*call).batch)
}

const (
	maxBatch = 256
	// batchLinger is how long an answer waits for others to share its packet. A slow call holds up the rest no longer.
	batchLinger = 2 * time.Millisecond
	// callBytes is about what a running call holds, most of it as its goroutine's stack.
	callBytes = 4 << 10
)

// BatchRequest carries several calls for the cost of one HTTP request. They are not atomic, and run in no particular order.
type BatchRequest struct {
	Calls []BatchCall `json:"calls" maxItems:"256"`
}

// BatchCall is a get or a transaction.
type BatchCall struct {
	Get            *GetRequest `json:"get,omitzero"`
	Txn            *TxnRequest `json:"txn,omitzero"`
	IdempotencyKey *string     `json:"idempotency_key,omitzero" doc:"As the header Idempotency-Key, for a transaction."`
}

// BatchAnswer is the result or the error of one call. If the response ends without a call's answer, its outcome is unknown.
type BatchAnswer struct {
	Index int        `json:"index" doc:"The call's place in the request, from 0."`
	Get   *GetResult `json:"get,omitzero"`
	Txn   *TxnResult `json:"txn,omitzero"`
	Error *Problem   `json:"error,omitzero"`
	Route string     `json:"route,omitzero" doc:"As the header Ebb-Route."`
}

func (c *call) batch(in *BatchRequest, out *stream) error {
	if c.r.Header[keyHeader] != nil {
		return invalid("in a batch, each transaction has an idempotency_key of its own, in place of the header")
	}
	if len(in.Calls) == 0 || len(in.Calls) > maxBatch {
		return problemf(codeLimit, "a batch has from 1 to %d calls", maxBatch)
	}
	grant, refusal := c.Bodies.Admit(c.ctx, len(in.Calls)*callBytes/2) // which counts each byte twice
	if refusal != nil {
		return refusal
	}
	defer c.Bodies.Release(grant)
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithCancel(c.ctx)
	defer cancel()
	probes, probed := make(chan struct{}), make(chan struct{})
	c.probe = func() {
		select {
		case probes <- struct{}{}:
			<-probed
		case <-c.ctx.Done():
		}
	}

	lines, answers := make([]batchLine, len(in.Calls)), make(chan *batchLine, len(in.Calls))
	for i := range lines {
		a := &lines[i]
		if a.index, a.in, a.memory = i, &in.Calls[i], c.Memory; !c.startOne(a, answers) {
			go func() {
				c.runOne(a)
				answers <- a
			}()
		}
	}
	var due <-chan time.Time
	flush := func() {
		if due = nil; out.flush() != nil {
			cancel()
		}
	}
	for left := len(in.Calls); left > 0; {
		select {
		case a := <-answers:
			if out.pending = append(a.appendTo(out.pending), '\n'); len(out.pending) >= pieceBytes {
				flush()
			} else if due == nil {
				due = time.After(batchLinger)
			}
			a.repay()
			a.version.Value = nil
			left--
		case <-due:
			flush()
		case <-probes:
			out.pending = append(out.pending, ' ') // JSON allows it before the line that is still to come
			flush()
			probed <- struct{}{}
		}
	}
	return nil
}

// batchLine is one call of a batch, and then its outcome.
type batchLine struct {
	index int
	in    *BatchCall
	loan

	version client.Version
	readAt  client.Timestamp
	txn     *TxnResult
	err     error
	route   string
}

// key returns the call's idempotency key, or what is wrong with the call.
func (in *BatchCall) key() (string, error) {
	switch {
	case given(in.Get != nil, in.Txn != nil) != 1:
		return "", invalid("a call has either get or txn")
	case in.IdempotencyKey == nil || in.Get != nil:
		return "", nil
	case *in.IdempotencyKey == "":
		return "", invalid("the idempotency_key is empty")
	}
	return *in.IdempotencyKey, nil
}

// startOne reports whether it has started a call without a goroutine.
func (c *call) startOne(a *batchLine, answers chan<- *batchLine) bool {
	key, err := a.in.key()
	if err != nil {
		return false
	}
	if a.in.Get != nil {
		deadline, _ := c.ctx.Deadline()
		return c.startGet(a.in.Get, time.Until(deadline), &a.loan, func(v client.Version, readAt client.Timestamp, err error) {
			a.version, a.readAt, a.err, a.route = v, readAt, err, c.routeOf(a.in.Get.Key)
			answers <- a
		})
	}
	return c.r.Header[sentHeader] != nil && c.startTxn(a.in.Txn, key, func(out *TxnResult, err error) {
		a.txn, a.err, a.route = out, err, c.routeOf(a.in.Txn.FirstKey())
		answers <- a
	})
}

func (c *call) runOne(a *batchLine) {
	switch key, err := a.in.key(); {
	case err != nil:
		a.err = err
	case a.in.Get != nil:
		a.version, a.readAt, a.err = c.version(a.in.Get, &a.loan)
	default:
		a.txn, a.err = c.txn(a.in.Txn, key)
	}
}

// appendTo appends the call's BatchAnswer.
func (a *batchLine) appendTo(dst []byte) []byte {
	if a.err != nil {
		return appendJSON(dst, BatchAnswer{Index: a.index, Error: problemOf(a.err, a.in.Txn != nil)})
	} else if a.txn != nil {
		return appendJSON(dst, BatchAnswer{Index: a.index, Txn: a.txn, Route: a.route})
	}
	dst = append(strconv.AppendInt(append(dst, `{"index":`...), int64(a.index), 10), `,"get":`...)
	if dst = appendGetResult(dst, a.in.Get.Key, a.version, a.readAt); a.route != "" {
		dst = appendJSON(append(dst, `,"route":`...), a.route)
	}
	return append(dst, '}')
}
