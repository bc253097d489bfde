package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/columnar"
	"github.com/ebbkv/ebb/internal/ui/view"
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
	exitErased      = 8
	// exitBrokenPipe is what a shell reports for a program that SIGPIPE has ended.
	exitBrokenPipe = 128 + int(syscall.SIGPIPE)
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

// exitCodes is in order of precedence: an unknown outcome must never pass for "nothing was written".
var exitCodes = []struct {
	exit int
	kind error
	wire []pb.Code // for commands that run a node's own packages
}{
	{exitUnknown, client.ErrUnknownOutcome, []pb.Code{pb.Code_UNKNOWN_OUTCOME}},
	{exitUsage, client.ErrInvalid, []pb.Code{pb.Code_INVALID, pb.Code_LIMIT}},
	{exitUsage, client.ErrRefused, nil},
	{exitNotFound, client.ErrNotFound, []pb.Code{pb.Code_NOT_FOUND}},
	{exitTooOld, client.ErrTooOld, []pb.Code{pb.Code_TOO_OLD}},
	{exitErased, client.ErrErased, nil},
	{exitCondition, client.ErrConditionFailed, nil},
	{exitFailure, context.Canceled, nil},
	{exitBrokenPipe, syscall.EPIPE, nil},
	{exitUnavailable, client.ErrUnavailable, []pb.Code{pb.Code_UNAVAILABLE}},
	{exitUnavailable, context.DeadlineExceeded, nil},
}

func exitCode(err error) int {
	if e, ok := errors.AsType[exitError](err); ok {
		return e.code
	}
	if _, ok := errors.AsType[*bulk.InputError](err); ok {
		return exitUsage
	}
	if _, ok := errors.AsType[*columnar.MisfitError](err); ok {
		return exitUsage
	}
	for _, c := range exitCodes {
		if errors.Is(err, c.kind) || slices.Contains(c.wire, pb.AsError(err).Code) {
			return c.exit
		}
	}
	return exitFailure
}

// done says that the command has made its change. Every command that changes anything calls it as soon
// as it has, because the exit code describes the change: a later failure, such as a full disk under
// standard output, is then reported with exit code 0, lest a script make the change again.
func (a *app) done() { a.changed = true }

// unfinished is a failure after all or part of a change, for which 0 would be wrong too: the rest
// was not done, or a result that the caller acts on is missing.
func unfinished(format string, args ...any) error { return exitf(exitUnknown, format, args...) }

// report prints the error that ended a command, and returns the exit code.
func (a *app) report(err error) int {
	if err == nil {
		return 0
	}
	code, message := exitCode(err), err.Error()
	switch {
	case a.changed && code != exitUnknown:
		a.notef("ebb: the change was made, but then: %s", message)
		return 0
	case code == exitBrokenPipe: // the reader has seen enough
		return code
	}
	cause, fromCluster := errors.AsType[*client.Error](err)
	if fromCluster && code == exitFailure && errors.Is(err, context.Canceled) {
		// The client names what it was waiting for, which reads like a fault.
		message = strings.Replace(message, cause.Error(), context.Canceled.Error(), 1)
	}
	a.notef("ebb: %s", strings.Replace(message, context.Canceled.Error(), "interrupted", 1))
	switch {
	case fromCluster && cause.BeforeCluster:
		a.notef("In your zone that is %s.", a.describe(cause.Earliest))
	case fromCluster && cause.InGap:
		a.notef("Choose a time before or after that. To see what may be lost: %s", a.command("ranges", "recoveries"))
	case fromCluster && cause.RestoredTo > 0:
		a.notef("Choose a time up to %s, or from %s. A copy made in between may have writes that were lost, so read it afresh.", a.describe(cause.RestoredTo), a.describe(cause.Earliest))
	case fromCluster && cause.Earliest > 0:
		a.notef("That edge moves on. An early time that is readable for a little longer is %s.",
			a.describe(view.Readable(cause.Earliest, client.TimestampOf(a.clock()))))
		a.notef("To keep more history from expiring: %s", a.command("pin", "add", "NAME"))
	case errors.Is(err, client.ErrFuture):
		a.notef("Here it is %s, and a time without a zone is read in that one. For ten minutes ago, type -10m.", a.showSecond(client.TimestampOf(a.clock())))
	case code == exitUnavailable && strings.Contains(message, syscall.ECONNREFUSED.Error()) && slices.Equal(a.endpoints(), []string{defaultEndpoint}):
		a.notef("Name your cluster with --endpoints or EBB_ENDPOINTS, or start a local one with `ebb dev`.")
	}
	return code
}
