package erasure

import (
	"cmp"
	"context"
)

// MendOld does what release 0.4.0 left undone of its erasures: it takes their values out of rewinds' expressions, and has each
// destination note that it must have a list. It may be repeated.
func (s Service) MendOld(ctx context.Context) error {
	records, err := s.Meta.Snapshot(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(s.Unquote(ctx, records.Erased.GetEntries()[:records.Erased.GetDue()]), s.TellBackups(ctx))
}
