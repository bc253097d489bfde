package result

import "github.com/ebbkv/ebb/client"

// AuditEntry is an entry of the audit log.
type AuditEntry struct {
	ID             string           `json:"id"`
	At             client.Timestamp `json:"at"`
	User           string           `json:"user"`
	Address        string           `json:"address" doc:"The caller's IP address."`
	Via            string           `json:"via" doc:"native, http, console or etcd. It is empty for what the cluster did by itself."`
	Action         string           `json:"action"`
	Details        string           `json:"details" doc:"For people. The wording may change."`
	Reason         string           `json:"reason"`
	OutcomeUnknown bool             `json:"outcome_unknown" doc:"The change was begun, and may or may not have been made."`
	Count          uint64           `json:"count,omitzero" doc:"About how many such reads or refusals there were in that minute. A change has none."`
}

// AuditEntryOf converts an entry.
func AuditEntryOf(e client.AuditEntry) AuditEntry { return AuditEntry(e) }
