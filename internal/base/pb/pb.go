// Package pb holds Ebb's wire and disk messages, generated from api/*.proto by api/generate,
// and the few constants and methods that belong with them.
package pb

import (
	"errors"
	"fmt"
	"strconv"
)

// MetaRange is the id of the range that holds the cluster's own records, in a key space of its own.
const MetaRange = 1

// RewindTagPrefix starts the tag of every version that a rewind makes. Clients may not use it.
const RewindTagPrefix = "rewind:"

// PreviewTag stands for a rewind's tag in a read of what its preview would give.
const PreviewTag = RewindTagPrefix + "preview"

// RewindTag returns the tag of the versions that a rewind job makes.
func RewindTag(job uint64) string { return RewindTagPrefix + strconv.FormatUint(job, 10) }

// Errorf makes an error that keeps its code across the wire.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.GetMessage() }

// AsError returns the *Error that err wraps, or else an INTERNAL one with its text.
func AsError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return &Error{Code: Code_INTERNAL, Message: err.Error()}
}

// Is reports whether err wraps an *Error with the given code.
func Is(err error, code Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}

// ErrNeedsLock is how a transaction's home tells the coordinator, which is on the same node, to lock its part like any other.
var ErrNeedsLock = Errorf(Code_CONFLICT, "the transaction deletes too many keys for one entry of the log")

// Failure returns the response that carries err.
func Failure(err error) *Response { return &Response{Error: AsError(err)} }

// Member returns the range's replica on a node, or nil.
func (r *Range) Member(node uint32) *Member {
	for _, m := range r.GetMembers() {
		if m.Node == node {
			return m
		}
	}
	return nil
}

// Gone reports whether a node has left the cluster for good.
func (n *Node) Gone() bool { return n.GetState() == Node_REMOVED || n.GetState() == Node_LOST }

// Voters returns the nodes of the members that are not learners.
func (r *Range) Voters() (nodes []uint32) {
	for _, m := range r.GetMembers() {
		if !m.Learner {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}
