package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/pb"
)

// Exit codes. Scripts depend on them.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitTooOld      = 4
	exitUnavailable = 5
	exitCondition   = 6
	exitUnknown     = 7
)

// exitError is an error with an exit code of its own.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

func exitf(code int, format string, args ...any) error {
	return exitError{fmt.Errorf(format, args...), code}
}

// usagef reports bad usage or input. The message should say what to type instead.
func usagef(format string, args ...any) error { return exitf(exitUsage, format, args...) }

func exitCode(err error) int {
	if e, ok := errors.AsType[exitError](err); ok {
		return e.code
	}
	switch pb.AsError(err).Code {
	case pb.Code_INVALID, pb.Code_LIMIT:
		return exitUsage
	case pb.Code_NOT_FOUND:
		return exitNotFound
	case pb.Code_TOO_OLD:
		return exitTooOld
	case pb.Code_FUTURE, pb.Code_UNAVAILABLE, pb.Code_OVERLOADED, pb.Code_UNREACHABLE:
		return exitUnavailable
	case pb.Code_UNKNOWN_OUTCOME, pb.Code_INTERRUPTED:
		return exitUnknown
	default:
		if errors.Is(err, context.DeadlineExceeded) {
			return exitUnavailable
		}
		return exitFailure
	}
}

// report prints the error that ended a command, and returns the exit code.
func (a *app) report(err error) int {
	if err == nil {
		return 0
	}
	a.notef("ebb: %v", err)
	return exitCode(err)
}
