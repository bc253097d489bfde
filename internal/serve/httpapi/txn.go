package httpapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "POST /v1/txn", id: "txn", summary: "Run a transaction", changes: true, keyed: true, timeout: client.DefaultTimeout},
		func(c *call, in *TxnRequest) (*TxnResult, error) {
			key, err := c.idempotencyKey()
			if err != nil {
				return nil, err
			}
			defer c.tellRoute(in.FirstKey())
			return c.txn(in, key)
		})
}

// TxnRequest is a strictly serializable transaction over any keys.
type TxnRequest struct {
	Tag   string       `json:"tag,omitzero" doc:"Labels the writes, for example with the deploy and the operation, so that a rewind can choose them."`
	If    []Condition  `json:"if,omitzero"`
	Then  []Write      `json:"then,omitzero" doc:"The writes to make if every condition holds. A branch may write each key once."`
	Else  []Write      `json:"else,omitzero" doc:"The writes to make otherwise. Without any, a condition that fails is the error condition_failed."`
	Force bool         `json:"force,omitzero" doc:"Lets the writes lower or delete counters. It needs the admin right over the keys written."`
	Reads []SpanChoice `json:"reads,omitzero" doc:"Spans to read in the state that the conditions saw. They may hold about 4 MiB."`

	ForgetFailure bool   `json:"forget_failure,omitzero" doc:"A condition that fails leaves the idempotency key unused, for the transaction that you compute next. It rules out else. A copy that is still on its way may yet apply, if the condition can come to hold."`
	Turn          string `json:"turn,omitzero" doc:"A turn from /turns, which the transaction ends."`
}

// Condition has one of its first seven members, and what that one goes with.
type Condition struct {
	Absent    Bytes       `json:"absent,omitzero" doc:"This key has no value."`
	Exists    Bytes       `json:"exists,omitzero" doc:"This key has a value."`
	ValueOf   Bytes       `json:"value_of,omitzero" doc:"This key holds the given value."`
	Written   Bytes       `json:"written,omitzero" doc:"This key's value was written at the given time, where 0 stands for an absent key."`
	AtLeast   Bytes       `json:"at_least,omitzero" doc:"This key's number is the given amount or more. An absent key counts as 0."`
	AtMost    Bytes       `json:"at_most,omitzero" doc:"This key's number is the given amount or less."`
	Unchanged *SpanChoice `json:"unchanged,omitzero" doc:"No key in this span has been written, deleted, rewound or erased after since. To rely on a scan, give its as_of: a time from another call may be later."`

	Value  Bytes             `json:"value,omitzero"`
	At     *client.Timestamp `json:"at,omitzero"`
	Amount *result.Amount    `json:"amount,omitzero"`
	Since  *client.Timestamp `json:"since,omitzero"`
	Is     string            `json:"is,omitzero" enum:"equal,not_equal,less,greater" doc:"For value_of and written, how what is stored must compare with what is given. The default is equal."`
}

var comparisons = map[string]client.Comparison{"": client.Equal, "equal": client.Equal, "not_equal": client.NotEqual, "less": client.Less, "greater": client.Greater}

func (c *Condition) condition() (client.Condition, error) {
	how, known := comparisons[c.Is]
	members := given(c.Absent != nil, c.Exists != nil, c.ValueOf != nil, c.Written != nil, c.AtLeast != nil, c.AtMost != nil, c.Unchanged != nil,
		c.Value != nil, c.At != nil, c.Amount != nil, c.Since != nil, c.Is != "" && c.ValueOf == nil && c.Written == nil)
	switch {
	case !known:
		return client.Condition{}, errors.New("is must be equal, not_equal, less or greater")
	case members == 1 && c.Absent != nil:
		return client.Absent(c.Absent), nil
	case members == 1 && c.Exists != nil:
		return client.Exists(c.Exists), nil
	case members != 2:
	case c.ValueOf != nil && c.Value != nil:
		return client.CompareValue(c.ValueOf, how, c.Value), nil
	case c.Written != nil && c.At != nil:
		return client.CompareWrittenAt(c.Written, how, *c.At), nil
	case c.AtLeast != nil && c.Amount != nil:
		return client.AtLeast(c.AtLeast, int64(*c.Amount)), nil
	case c.AtMost != nil && c.Amount != nil:
		return client.AtMost(c.AtMost, int64(*c.Amount)), nil
	case c.Unchanged != nil && c.Since != nil:
		span, err := c.Unchanged.span()
		return client.Unchanged(span, *c.Since), err
	}
	return client.Condition{}, errors.New("a condition is absent, exists, value_of with value, written with at, at_least or at_most with amount, or unchanged with since")
}

// Write has one of its first four members, and what that one goes with.
type Write struct {
	Put        Bytes       `json:"put,omitzero" doc:"Give this key the value."`
	Add        Bytes       `json:"add,omitzero" doc:"Add the amount to this key's number. Unlike a put, an add can be taken back while later ones stay."`
	Delete     Bytes       `json:"delete,omitzero"`
	DeleteSpan *SpanChoice `json:"delete_span,omitzero"`

	Value  Bytes          `json:"value,omitzero"`
	Amount *result.Amount `json:"amount,omitzero"`
}

func (w *Write) write() (client.Write, error) {
	switch members := given(w.Put != nil, w.Add != nil, w.Delete != nil, w.DeleteSpan != nil, w.Value != nil, w.Amount != nil); {
	case members == 2 && w.Put != nil && w.Value != nil:
		return client.Put(w.Put, w.Value), nil
	case members == 2 && w.Add != nil && w.Amount != nil:
		return client.Add(w.Add, int64(*w.Amount)), nil
	case members == 1 && w.Delete != nil:
		return client.Delete(w.Delete), nil
	case members == 1 && w.DeleteSpan != nil:
		span, err := w.DeleteSpan.span()
		return client.DeleteSpan(span), err
	}
	return client.Write{}, errors.New("a write is put with value, add with amount, delete, or delete_span")
}

// TxnResult is what a transaction did.
type TxnResult struct {
	result.Txn
	Replayed     bool          `json:"replayed,omitzero" doc:"The answer comes from the receipt of the idempotency key, and nothing was written again."`
	Erased       []result.Span `json:"erased,omitempty" doc:"The erased spans that the reads leave out, if any."`
	ReadsOmitted string        `json:"reads_omitted,omitzero" doc:"In an error, why the reads are not given."`
}

func (in *TxnRequest) txn(key string) (client.Txn, error) {
	t := client.Txn{Tag: in.Tag, Force: in.Force, IdempotencyKey: key, ForgetFailure: in.ForgetFailure}
	var errs [5]error
	t.If, errs[0] = convertAll("if", in.If, (*Condition).condition)
	t.Then, errs[1] = convertAll("then", in.Then, (*Write).write)
	t.Else, errs[2] = convertAll("else", in.Else, (*Write).write)
	t.Reads, errs[3] = convertAll("reads", in.Reads, (*SpanChoice).span)
	t.Turn, errs[4] = parseTurn(in.Turn)
	return t, cmp.Or(errs[:]...)
}

func (c *call) txn(in *TxnRequest, key string) (*TxnResult, error) {
	t, err := in.txn(key)
	if err != nil {
		return nil, err
	}
	done, err := c.DB.Txn(c.ctx, t)
	return c.txnResult(in, t.Reads, done, err)
}

// startTxn is txn without a wait, as client.Starter has it. The call's origin must not wait for its caller.
func (c *call) startTxn(in *TxnRequest, key string, done func(*TxnResult, error)) bool {
	t, err := in.txn(key)
	deadline, _ := c.ctx.Deadline()
	return err == nil && client.Starter{Client: c.DB}.Txn(c.ctx, t, time.Until(deadline), func(result client.TxnResult, err error) {
		done(c.txnResult(in, nil, result, err))
	})
}

// txnResult turns what the Go client has said into the answer.
func (c *call) txnResult(in *TxnRequest, reads []client.Span, done client.TxnResult, err error) (*TxnResult, error) {
	if done.At == 0 {
		return nil, err
	}

	branch, added := in.Else, [][]byte(nil)
	if done.Succeeded {
		branch = in.Then
	}
	for _, w := range branch {
		if w.Add != nil {
			added = append(added, w.Add)
		}
	}
	out := &TxnResult{Txn: result.TxnOf(done, added), Replayed: done.Replayed}
	if done.Reads != nil {
		var readErr error
		ctx, erased := client.WatchErased(c.metered())
		out.Reads, readErr = c.collect(ctx, reads, done.ReadAt)
		out.Erased, err = result.Each(erased(), result.SpanOf), cmp.Or(err, readErr)
		if readErr != nil {
			out.ReadsOmitted = problemOf(readErr, false).Message
		}
	}
	if err == nil {
		return out, nil
	}
	p := *problemOf(err, false)
	if p.Txn = out; len(branch) > 0 && !errors.Is(err, client.ErrRewound) {
		p.Outcome = applied
	}
	return nil, &p
}

// collect returns the rows that a transaction has read, which must fit one page.
func (c *call) collect(ctx context.Context, spans []client.Span, at client.Timestamp) ([]result.Encoded[result.Row], error) {
	p := &pager{call: c, ctx: ctx, limit: longestPage}
	rows := c.DB.Scan(p.ctx, spans, client.ScanOptions{At: at, Limit: p.wanted()})
	page, err := fill[result.Row](p, rows.All(), result.AppendRow, func(client.Row) {})
	if err != nil {
		return nil, err
	}
	if !page.Complete {
		return nil, problemf(codeLimit, "the transaction's reads are too many for one answer; scan them as of %v", at)
	}
	return append([]result.Encoded[result.Row]{}, page.Items...), nil
}
