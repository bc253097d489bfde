package transport

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// versionsHeader is how each end of a stream says at which cluster versions its build can run. The first
// release says nothing, and would pass over whatever it does not know in a request or a log entry.
const versionsHeader = "ebb-versions"

var (
	ownVersions = pb.BuildVersions().Format()

	errOtherBuild = errors.New("the two builds of Ebb cannot work together")
)

// withVersions returns a context whose streams say this build's versions.
func withVersions(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, versionsHeader, ownVersions)
}

// checkVersions judges the header that came from the other end, which the error calls who.
func checkVersions(header []string, who string) error {
	if len(header) == 0 {
		return fmt.Errorf("%w: the %s has the first release; stop every node, upgrade them all, and rebuild Go programs", errOtherBuild, who)
	}
	if header[0] == ownVersions {
		return nil
	}
	theirs := &pb.Versions{}
	if _, err := fmt.Sscanf(header[0], "%d to %d", &theirs.Oldest, &theirs.Newest); err != nil || !theirs.Meets(pb.BuildVersions()) {
		return fmt.Errorf("%w: the %s has cluster versions %.32q, and the other %q; upgrade the older", errOtherBuild, who, header[0], ownVersions)
	}
	return nil
}

// meetCaller refuses a stream from a build that shares no version with this one, and otherwise answers with its own.
// Every build takes the refusal's code as final, and shows its message.
func meetCaller(stream grpc.ServerStream) error {
	if err := checkVersions(metadata.ValueFromIncomingContext(stream.Context(), versionsHeader), "caller"); err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	return stream.SetHeader(metadata.Pairs(versionsHeader, ownVersions))
}

// meetNode checks the versions of a node that has accepted a stream.
func meetNode(stream grpc.ClientStream) error {
	header, err := stream.Header()
	if err != nil {
		return err
	}
	return checkVersions(header.Get(versionsHeader), "node")
}
