package result

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Activity is writes over time, by tag.
type Activity struct {
	From     client.Timestamp `json:"from"`
	To       client.Timestamp `json:"to"`
	BucketUs int64            `json:"bucket_us" doc:"The time that one bucket covers, in microseconds."`
	Tags     []TagActivity    `json:"tags" doc:"The busiest first."`
}

// TagActivity is one tag's writes.
type TagActivity struct {
	Tag   string `json:"tag"`
	Total uint64 `json:"total"`
	Period
	Writes  []uint64       `json:"writes" doc:"A count for each bucket."`
	Users   []UserActivity `json:"users"`
	Earlier *uint64        `json:"earlier,omitzero" doc:"The tag's writes in the retention window that came before these. It is absent if they could not be counted."`
}

// UserActivity is one user's part of a tag's writes.
type UserActivity struct {
	User  string `json:"user"`
	Total uint64 `json:"total"`
	Period
}

// ActivityOf converts a chart, and the writes before it.
func ActivityOf(a client.Activity, earlier view.Earlier) Activity {
	return Activity{From: a.From, To: a.To, BucketUs: a.Width.Microseconds(), Tags: Each(a.Tags, func(t client.TagActivity) TagActivity {
		tag := TagActivity{Tag: t.Tag, Total: t.Total, Period: Period{t.FirstWrite, t.LastWrite}, Writes: t.Writes}
		tag.Users = Each(t.Users, func(u client.UserActivity) UserActivity {
			return UserActivity{u.User, u.Total, Period{u.FirstWrite, u.LastWrite}}
		})
		if !earlier.Unknown {
			tag.Earlier = new(earlier.Tags[t.Tag].Total)
		}
		return tag
	})}
}

// BackupActivity is an Activity that has looked into the backups.
type BackupActivity struct {
	Activity
	Deletions []Deletion `json:"deletions" doc:"The transactions in the backups that deleted most keys, the largest first."`
	Gaps      []Gap      `json:"gaps" doc:"The times that neither the backups nor the cluster hold, whose writes are not counted."`
}

// Gap is the time after one timestamp, up to and including another.
type Gap struct {
	After client.Timestamp `json:"after"`
	UpTo  client.Timestamp `json:"up_to"`
}

// Deletion is a transaction that deleted keys.
type Deletion struct {
	At          client.Timestamp     `json:"at"`
	Tag         string               `json:"tag"`
	User        string               `json:"user"`
	Transaction client.TransactionID `json:"transaction"`
	Keys        uint64               `json:"keys"`
}

// BackupActivityOf converts a chart of the backups.
func BackupActivityOf(a client.Activity, earlier view.Earlier, deletions []client.Deletion, gaps []client.Interval) BackupActivity {
	return BackupActivity{
		Activity: ActivityOf(a, earlier), Gaps: Each(gaps, func(g client.Interval) Gap { return Gap(g) }),
		Deletions: Each(deletions, func(d client.Deletion) Deletion { return Deletion{d.At, d.Tag, d.User, d.Transaction, d.Keys} }),
	}
}
