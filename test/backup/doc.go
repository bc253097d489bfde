// Package backup destroys clusters of real processes, and restores them from their backups.
//
// The tests whose names end in S3 need a server, and are skipped unless they run under scripts/with-seaweedfs.
package backup
