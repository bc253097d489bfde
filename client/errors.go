package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The kinds of error. Test for them with errors.Is.
var (
	// ErrInvalid is a request that can never succeed as it is.
	ErrInvalid = errors.New("invalid request")
	// ErrLimit is a request past one of the limits. It is also ErrInvalid.
	ErrLimit = fmt.Errorf("%w: past a limit", ErrInvalid)
	// ErrNotFound is a key, rewind, pin, node or user that does not exist, or a rewind whose spans or filter match nothing.
	ErrNotFound = errors.New("not found")
	// ErrTooOld is a time before the retention window that no pin holds. Error.Earliest is set.
	ErrTooOld = errors.New("older than the retention window")
	// ErrUnavailable is a request that was not served in time. Nothing was written.
	ErrUnavailable = errors.New("unavailable")
	// ErrFuture is a time that has not come yet. It is also ErrUnavailable.
	ErrFuture = fmt.Errorf("%w: in the future", ErrUnavailable)
	// ErrOverloaded is a request that was refused for load until time ran out. It is also ErrUnavailable.
	ErrOverloaded = fmt.Errorf("%w: overloaded", ErrUnavailable)
	// ErrConditionFailed is a transaction whose conditions did not hold, and that has no Else.
	ErrConditionFailed = errors.New("condition failed")
	// ErrUnknownOutcome is a change that may or may not have been applied, or may yet be.
	ErrUnknownOutcome = errors.New("outcome unknown")
	// ErrDiskFull is a write refused for lack of space.
	ErrDiskFull = errors.New("disk full")
	// ErrFrozen is a write that a freeze refuses. The message names the freeze.
	ErrFrozen = errors.New("frozen")
	// ErrErased is a read or a write of a key that has been erased. It is not ErrNotFound.
	// It is also ErrUnknownOutcome if the receipt of the transaction's idempotency key may have gone with that key.
	ErrErased = errors.New("erased")
	// ErrUnauthenticated is a token or a certificate that was not accepted.
	ErrUnauthenticated = errors.New("not authenticated")
	// ErrDenied is a request that the user has no right to make.
	ErrDenied = errors.New("permission denied")
	// ErrConflict is a request that the state of things rules out, such as cancelling a committed rewind.
	ErrConflict = errors.New("conflict")
	// ErrRewindCancelled is a rewind that was cancelled. It changed nothing.
	ErrRewindCancelled = errors.New("rewind cancelled")
	// ErrRewindFailed is a rewind that gave up. It changed nothing.
	ErrRewindFailed = errors.New("rewind failed")
	// ErrRefused is a repair that would cut transactions unasked, discard too many, or might have numbers issued twice. It is also ErrRewindFailed.
	ErrRefused = fmt.Errorf("%w: refused", ErrRewindFailed)
)

var sentinels = map[pb.Code]error{
	pb.Code_INVALID:         ErrInvalid,
	pb.Code_LIMIT:           ErrLimit,
	pb.Code_TOO_OLD:         ErrTooOld,
	pb.Code_FUTURE:          ErrFuture,
	pb.Code_UNAVAILABLE:     ErrUnavailable,
	pb.Code_UNKNOWN_OUTCOME: ErrUnknownOutcome,
	pb.Code_OVERLOADED:      ErrOverloaded,
	pb.Code_DISK_FULL:       ErrDiskFull,
	pb.Code_REFUSED:         ErrRefused,
	pb.Code_FROZEN:          ErrFrozen,
	pb.Code_ERASED:          ErrErased,
	pb.Code_UNAUTHENTICATED: ErrUnauthenticated,
	pb.Code_DENIED:          ErrDenied,
	pb.Code_NOT_FOUND:       ErrNotFound,
	pb.Code_CONFLICT:        ErrConflict,
	pb.Code_KEY_REUSED:      ErrKeyReused,
	// Only a write that a node makes with the date of an HTTP caller meets this.
	pb.Code_STALE: ErrUnavailable,
	// Only the questions put to one node meet these, and they change nothing.
	pb.Code_UNREACHABLE: ErrUnavailable,
	pb.Code_INTERRUPTED: ErrUnavailable,
	pb.Code_WRONG_NODE:  ErrUnavailable,
}

// Error is the type of every error that the client makes.
type Error struct {
	// Kind is one of the Err variables, or nil for a fault in Ebb itself.
	Kind    error
	Message string
	// Earliest is the earliest readable time, if Kind is ErrTooOld.
	Earliest Timestamp
	// BeforeCluster says that Earliest is when the cluster began, so no history has been lost.
	BeforeCluster bool
	// InGap says that Earliest ends a time in which a recovery may have lost writes. Earlier times may be readable too.
	InGap bool
	// RestoredTo, if set, is the moment that the cluster was restored to. It has no history between that and Earliest.
	RestoredTo Timestamp
	// FirstUse is what became of the transaction that has used the key, if Kind is ErrKeyReused.
	FirstUse *FirstUse

	ended, doubt error
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns Kind, the context's error if that is what ended the call, and ErrUnknownOutcome if an earlier call may have applied.
func (e *Error) Unwrap() []error {
	var causes []error
	for _, err := range []error{e.Kind, e.ended, e.doubt} {
		if err != nil {
			causes = append(causes, err)
		}
	}
	return causes
}

func errorf(kind error, format string, args ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, args...)}
}

// failure turns an error of the router, or of a check, into the client's own. nil stays nil.
func failure(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if own, ok := errors.AsType[*Error](err); ok {
		return own
	}
	wire := pb.AsError(err)
	e := &Error{
		Kind: sentinels[wire.Code], Message: wire.Message,
		Earliest: Timestamp(wire.Earliest), BeforeCluster: wire.BeforeCluster, InGap: wire.InGap, RestoredTo: Timestamp(wire.RestoredTo),
	}
	if errors.Is(e, ErrUnavailable) || errors.Is(e, ErrUnknownOutcome) {
		e.ended = ctx.Err()
	}
	if first := wire.FirstUse; first != nil {
		e.FirstUse = &FirstUse{At: Timestamp(first.At), Succeeded: first.Succeeded}
	}
	if wire.InDoubt {
		e.doubt = ErrUnknownOutcome
	}
	return e
}
