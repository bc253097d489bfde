package view

import (
	"context"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
)

// FreezeDoubt returns why a freeze may not stop the writer that was meant, or "". It is for after the freeze, so that it delays nothing.
func FreezeDoubt(ctx context.Context, db *client.Client, spans []client.Span, f client.Filter) string {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	unseen, err := db.UnseenWriters(ctx, spans, f)
	var which []string
	for _, part := range []client.Filter{{Tags: unseen.Tags, TagPrefixes: unseen.TagPrefixes}, {Users: unseen.Users}} {
		if !part.Empty() {
			which = append(which, strings.TrimPrefix(Chosen(part, nil), "the "))
		}
	}
	switch {
	case len(which) > 0:
		return "these keys have had no " + strings.Join(which, ", and no ") + ": check the spelling, or the writer that you meant goes on writing"
	case err != nil:
		return "Ebb could not check that the tags and users named have ever written to these keys, so check their spelling"
	}
	return ""
}
