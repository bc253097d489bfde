package auth

import "github.com/ebbkv/ebb/internal/base/pb"

func init() { allow[pb.Request_Maintain](rule{check: admin}) }
