package httpapi

import (
	"context"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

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

	type answer struct {
		line []byte
		loan
	}
	answers := make(chan *answer, len(in.Calls))
	for i := range in.Calls {
		go func() {
			a := &answer{loan: loan{memory: c.Memory}}
			a.line = c.runOne(i, &in.Calls[i], &a.loan)
			answers <- a
		}()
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
			if out.pending = append(append(out.pending, a.line...), '\n'); len(out.pending) >= pieceBytes {
				flush()
			} else if due == nil {
				due = time.After(batchLinger)
			}
			a.repay()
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

// runOne returns the BatchAnswer of a call.
func (c *call) runOne(index int, in *BatchCall, room *loan) (line []byte) {
	answer := BatchAnswer{Index: index}
	var err error
	switch {
	case given(in.Get != nil, in.Txn != nil) != 1:
		err = invalid("a call has either get or txn")
	case in.Get != nil:
		line, err = c.appendGet(append(strconv.AppendInt([]byte(`{"index":`), int64(index), 10), `,"get":`...), in.Get, room)
		if err == nil {
			return append(line, '}')
		}
	case in.IdempotencyKey == nil:
		answer.Txn, err = c.txn(in.Txn, "")
	case *in.IdempotencyKey == "":
		err = invalid("the idempotency_key is empty")
	default:
		answer.Txn, err = c.txn(in.Txn, *in.IdempotencyKey)
	}
	if err != nil {
		answer.Error = problemOf(err, in.Txn != nil)
	}
	line, _ = json.Marshal(answer) // all its text is UTF-8
	return line
}
