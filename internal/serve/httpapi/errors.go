package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// Code names a kind of error. Programs depend on these names.
type Code string

const (
	codeInvalid         Code = "invalid"
	codeLimit           Code = "limit"
	codeNoSuchOperation Code = "no_such_operation"
	codeUnauthenticated Code = "unauthenticated"
	codeDenied          Code = "denied"
	codeNotFound        Code = "not_found"
	codeOverloaded      Code = "overloaded"
	codeTooOld          Code = "too_old"
	codeErased          Code = "erased"
	codeUnavailable     Code = "unavailable"
	codeUnknownOutcome  Code = "unknown_outcome"
	codeInternal        Code = "internal"
)

// noWire stands for the wire code of an error that has none.
const noWire pb.Code = -1

// codes is in order of precedence. An unknown outcome must never pass for anything else, and a kind comes before those that it also is.
var codes = []struct {
	code   Code
	status int
	kind   error
	wire   pb.Code
}{
	{codeUnknownOutcome, http.StatusGatewayTimeout, client.ErrUnknownOutcome, pb.Code_UNKNOWN_OUTCOME},
	{"condition_failed", http.StatusPreconditionFailed, client.ErrConditionFailed, noWire},
	{"rewound", http.StatusConflict, client.ErrRewound, noWire},
	{"key_reused", http.StatusUnprocessableEntity, client.ErrKeyReused, noWire},
	{codeLimit, http.StatusRequestEntityTooLarge, client.ErrLimit, pb.Code_LIMIT},
	{codeInvalid, http.StatusBadRequest, client.ErrInvalid, pb.Code_INVALID},
	{codeNoSuchOperation, http.StatusNotFound, nil, noWire},
	{codeUnauthenticated, http.StatusUnauthorized, client.ErrUnauthenticated, pb.Code_UNAUTHENTICATED},
	{codeDenied, http.StatusForbidden, client.ErrDenied, pb.Code_DENIED},
	{codeNotFound, http.StatusNotFound, client.ErrNotFound, noWire},
	{codeTooOld, http.StatusGone, client.ErrTooOld, noWire},
	{codeErased, http.StatusGone, client.ErrErased, noWire},
	{"future", http.StatusBadRequest, client.ErrFuture, noWire},
	{"frozen", http.StatusLocked, client.ErrFrozen, noWire},
	{codeOverloaded, http.StatusTooManyRequests, client.ErrOverloaded, pb.Code_OVERLOADED},
	{codeUnavailable, http.StatusServiceUnavailable, client.ErrUnavailable, pb.Code_UNAVAILABLE},
	{"clocks_disagree", http.StatusConflict, client.ErrClocksDisagree, noWire},
	{"conflict", http.StatusConflict, client.ErrConflict, noWire},
	{"refused", http.StatusConflict, client.ErrRefused, noWire},
	{"rewind_cancelled", http.StatusConflict, client.ErrRewindCancelled, noWire},
	{"rewind_failed", http.StatusConflict, client.ErrRewindFailed, noWire},
	{"disk_full", http.StatusInsufficientStorage, client.ErrDiskFull, noWire},
	{codeInternal, http.StatusInternalServerError, nil, noWire},
}

// Kind returns the error of the Go client that a code stands for, or nil.
func (code Code) Kind() error {
	for _, c := range codes {
		if c.code == code {
			return c.kind
		}
	}
	return nil
}

// The outcomes of a request that failed.
const (
	notApplied = "not_applied"
	unknown    = "unknown"
	applied    = "applied"
)

// Failure is the body of every response whose status is not 200.
type Failure struct {
	Error *Problem `json:"error"`
}

// Problem says what went wrong.
type Problem struct {
	Code     Code             `json:"code"`
	Message  string           `json:"message" doc:"For people. It may change."`
	Outcome  string           `json:"outcome" enum:"not_applied,unknown,applied" doc:"not_applied: this request changed nothing. unknown: it may have, or may yet. applied: the transaction committed, but part of its answer cannot be given; or a fix stopped after some of its writes."`
	Earliest client.Timestamp `json:"earliest,omitzero" doc:"With too_old, the earliest time that can be read."`
	Txn      *TxnResult       `json:"txn,omitzero" doc:"What is known of a transaction that was decided, such as one whose condition failed."`
	FirstUse *FirstUse        `json:"first_use,omitzero" doc:"With key_reused, what became of the transaction that has used the key."`
	Rewind   *result.Rewind   `json:"rewind,omitzero" doc:"The record of a rewind that was started, as it was last seen."`
}

// FirstUse describes the transaction that has used an idempotency key.
type FirstUse struct {
	At        client.Timestamp `json:"at" doc:"When it was decided. If it wrote, this is its commit timestamp."`
	Succeeded bool             `json:"succeeded" doc:"Whether its conditions held."`
}

func (p *Problem) Error() string { return p.Message }

func problemf(code Code, format string, args ...any) *Problem {
	return &Problem{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "\ufffd"), Outcome: notApplied}
}

func invalid(format string, args ...any) error { return problemf(codeInvalid, format, args...) }

// problemOf classifies an error. changes says that the request may have had an effect, which a bug then leaves in doubt.
func problemOf(err error, changes bool) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	p := problemf(codeOf(err), "%v", err)
	if e, ok := errors.AsType[*client.Error](err); ok {
		p.Earliest, p.FirstUse = e.Earliest, (*FirstUse)(e.FirstUse)
	}
	if p.Code == codeUnknownOutcome || p.Code == codeInternal && changes {
		p.Outcome = unknown
	}
	if errors.Is(err, client.ErrErased) { // whatever the outcome, since clients resend after unknown_outcome and would learn no more
		p.Code = codeErased
	}
	return p
}

func codeOf(err error) Code {
	wire, _ := errors.AsType[*pb.Error](err)
	for _, c := range codes {
		if errors.Is(err, c.kind) || wire != nil && wire.Code == c.wire {
			return c.code
		}
	}
	// The client names the kind itself whenever a change is in doubt, so this is a wait that had no effect.
	if errors.Is(err, context.DeadlineExceeded) {
		return codeUnavailable
	}
	return codeInternal
}

// Refuse answers a request that the node has not admitted. Unless the fault is the caller's, another node may admit it.
func Refuse(w http.ResponseWriter, r *http.Request, err error) {
	if r.ContentLength > smallBody && r.ContentLength <= maxBody { // or a proxy that is still sending it would report its own error
		discardBody(w, r)
	}
	p := problemOf(err, false)
	if p.Code == codeUnauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
		p.Message = "use https, and give a valid token in the header Authorization: Bearer TOKEN"
	} else if p.Code != codeDenied && p.Code != codeInvalid {
		p.Code = codeUnavailable
	}
	writeProblem(w, p)
}

func writeProblem(w http.ResponseWriter, p *Problem) {
	setHeaders(w.Header(), jsonType)
	w.WriteHeader(p.status())
	_, _ = w.Write(append(appendJSON(nil, Failure{p}), '\n'))
}

func (p *Problem) status() int {
	for _, c := range codes {
		if c.code == p.Code {
			return c.status
		}
	}
	return http.StatusInternalServerError
}

// appendJSON is for a value whose text is all UTF-8, and which therefore encodes.
func appendJSON(dst []byte, value any) []byte {
	encoded, _ := json.Marshal(value)
	return append(dst, encoded...)
}
