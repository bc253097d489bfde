package erasure

import (
	"cmp"
	"context"
)

// MendOld does what earlier releases left undone of their erasures: it takes their values out of rewinds' records, and has each
// destination note that it must have a list. It may be repeated.
func (s Service) MendOld(ctx context.Context) error {
	records, err := s.Meta.Snapshot(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(s.Unquote(ctx, records.Erased.GetEntries()[:records.Erased.GetDue()]), s.TellBackups(ctx))
}
