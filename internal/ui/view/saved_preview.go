package view

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// saveTime bounds saving a preview, which must not hang on the meta range when all else works without it.
const saveTime = 3 * time.Second

// Save returns a preview's id, saving it if it has none. That is "" if the rewind would be refused, or has nothing to do.
func Save(ctx context.Context, p *client.Preview) (string, error) {
	switch {
	case p.Plan.Audit != nil:
		return p.Plan.Audit.Preview, nil
	case p.Refusal != nil || Extent(p) == "":
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, saveTime)
	defer cancel()
	return p.Save(ctx)
}

// SaveFix is Save for a fix.
func SaveFix(ctx context.Context, p *client.FixPreview) (string, error) {
	if p.Account.Writes() == 0 || p.Plan.Restore != nil {
		return p.Plan.Preview, nil
	}
	ctx, cancel := context.WithTimeout(ctx, saveTime)
	defer cancel()
	return p.Save(ctx)
}

// SavedBy returns a clause that names who saved a preview, or "" in a cluster without logins.
func SavedBy(saved client.SavedPreview) string {
	if saved.User == "" {
		return ""
	}
	return fmt.Sprintf(", by %s,", text.Value([]byte(saved.User)))
}

// Drift says in sentences how a committed rewind differs from its saved preview, if it has one.
func Drift(r client.Rewind) (sentences []string) {
	if r.Audit == nil || !r.Committed() || r.Partial || r.Fix != nil {
		return nil
	}
	say := func(n uint64, noun, format string) {
		if n > 0 {
			sentences = append(sentences, fmt.Sprintf(format, text.Count(n, noun), r.Audit.Preview))
		}
	}
	later := "transaction"
	if r.Undoes == 0 && r.Filter.Empty() {
		later = "write"
	}
	say(r.Drift.Stay, "transaction", "It left %s that preview %s took back.")
	say(r.Drift.Go, "transaction", "It took back %s that preview %s left.")
	say(r.Drift.Later, later, "It took back %s that came after preview %s.")
	if len(sentences) == 0 {
		return []string{fmt.Sprintf("It treated every %s as preview %s did.", later, r.Audit.Preview)}
	}
	return sentences
}

// ChangedSide says what became of one of those transactions.
func ChangedSide(c client.ChangedSide) string {
	if c.Stays {
		return "stayed"
	}
	return "was taken back"
}

// Get reads keys as of a timestamp or, unless it is nil, in a view. It returns the timestamp that it read at.
func Get(ctx context.Context, db *client.Client, keys [][]byte, at client.Timestamp, after *client.View) ([]client.Version, client.Timestamp, error) {
	if after == nil {
		return db.GetMany(ctx, keys, at)
	}
	versions, err := after.Get(ctx, keys...)
	return versions, after.At(), err
}
