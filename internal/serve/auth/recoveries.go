package auth

import "github.com/ebbkv/ebb/internal/base/pb"

func init() {
	allow[pb.Request_Recover](rule{check: admin})
	allow[pb.Request_ConfirmRecovery](rule{check: admin})
	allow[pb.Request_ListRecoveries](rule{check: admin})
}
