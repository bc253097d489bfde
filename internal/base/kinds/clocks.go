package kinds

import "github.com/ebbkv/ebb/internal/base/pb"

// The nodes' clocks.
func init() {
	define[pb.Request_GetClocks](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_StepClock](Kind{Sender: Operators, Service: Member, Effect: change, Check: checkedWhenServed})
	define[pb.Request_ReplaceKeepers](Kind{Sender: Operators, Service: Member, Effect: change, Check: checkedWhenServed, Duration: always(AsksEveryNode)})
	define[pb.Request_AttestDates](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkAttestDates})
	define[pb.Request_ReadClock](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})
}

func checkAttestDates(req *pb.Request) error {
	if span := req.GetAttestDates(); span.GetFrom() <= 0 || span.To <= span.From {
		return pb.Errorf(pb.Code_INVALID, "the span to attest must have two timestamps, the earlier first")
	}
	return nil
}
