package etcdapi

import (
	"context"
	"errors"
	"fmt"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// causeTrailer carries Ebb's own account of an error, since clients match etcd's messages whole.
const causeTrailer = "ebb-cause-bin"

// A write that may have happened is reported as DataLoss, and nothing else is. The npm client sends
// a call again after every code that would fit better. It also searches messages for etcd's, so
// these never quote a key.
var errUnknownOutcome = status.Error(codes.DataLoss, "ebb: outcome unknown: the write may or may not have been applied")

// errElsewhere makes clients try another node.
var errElsewhere = status.Error(codes.Unavailable, "ebb: this node cannot serve the call just now")

// lostAnswer is the error of a transaction that wrote, and whose reads then failed.
type lostAnswer struct {
	revision int64
	cause    error
}

func (e *lostAnswer) Error() string { return e.cause.Error() }

func unsupported(what string) error {
	return status.Error(codes.Unimplemented, "ebb: "+what+" is not supported")
}

// report returns err as a client should see it.
func report(ctx context.Context, err error) error {
	if _, worded := status.FromError(err); worded {
		return err
	}
	// A trailer that is too long for the client would turn the error into one that it retries.
	_ = grpc.SetTrailer(ctx, metadata.Pairs(causeTrailer, fmt.Sprintf("%.500s", err))) // it fails only if the caller has gone
	method, _ := grpc.Method(ctx)
	return RefusalOf(method, err)
}

// Refusal puts one of Ebb's errors in etcd's terms.
func Refusal(err error) error {
	if lost, ok := errors.AsType[*lostAnswer](err); ok {
		return status.Errorf(codes.DataLoss, "ebb: the write was applied at revision %d, but the keys that it reads could not be returned", lost.revision)
	}
	switch e := pb.AsError(err); e.Code {
	case pb.Code_UNKNOWN_OUTCOME:
		return errUnknownOutcome
	case pb.Code_TOO_OLD:
		return rpctypes.ErrGRPCCompacted
	case pb.Code_FUTURE:
		return rpctypes.ErrGRPCFutureRev
	case pb.Code_INVALID, pb.Code_LIMIT:
		return status.Error(codes.InvalidArgument, "ebb: "+e.Message)
	case pb.Code_OVERLOADED:
		return rpctypes.ErrGRPCRequestTooManyRequests
	case pb.Code_DISK_FULL:
		return rpctypes.ErrGRPCNoSpace
	case pb.Code_FROZEN, pb.Code_ERASED:
		return status.Error(codes.FailedPrecondition, "ebb: "+e.Message)
	case pb.Code_DENIED:
		return rpctypes.ErrGRPCPermissionDenied
	case pb.Code_UNAUTHENTICATED:
		return loginRefusal(e)
	case pb.Code_INTERNAL:
		return status.Error(codes.Internal, "ebb: "+e.Message)
	default:
		// Of etcd's errors that invite a retry, this is the one that says nothing was written.
		return rpctypes.ErrGRPCNoLeader
	}
}

// RefusalOf is Refusal for a call of a method. etcd's Go client ends its watches for good if it is told "no leader"
// by a Watch, or by the login that comes before one. So those are sent elsewhere in other words.
func RefusalOf(method string, err error) error {
	if err = Refusal(err); errors.Is(err, rpctypes.ErrGRPCNoLeader) && (method == etcd.Watch_Watch_FullMethodName || method == etcd.Auth_Authenticate_FullMethodName) {
		return errElsewhere
	}
	return err
}

func loginRefusal(e *pb.Error) error {
	switch e.Message { // another node may have refused it
	case auth.ErrNoToken.Message:
		return rpctypes.ErrGRPCUserEmpty
	case auth.ErrBadToken.Message:
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return status.Error(codes.Unauthenticated, "ebb: this cluster needs TLS")
}
