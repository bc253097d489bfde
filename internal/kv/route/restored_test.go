package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAClientOutlivesARestoreOfEveryFolder(t *testing.T) {
	askMeta := func(f *fake) error {
		_, err := f.r.Meta(f.within(30*time.Second), &pb.Request{Op: &pb.Request_FindLeader{FindLeader: &pb.FindLeader{}}})
		return err
	}
	for name, since := range map[string]func(*fake){
		"a range has split and moved": func(f *fake) { f.split(key(5)); f.move(key(5), 4, 5, 6) },
		"the meta range has moved": func(f *fake) {
			f.meta = &pb.Route{Range: &pb.Range{Id: pb.MetaRange, Generation: 2, Members: members(4, 5, 6)}, Leader: 4, Term: 2}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(f *fake) {
				routes, meta := slices.Clone(f.routes), f.meta
				since(f)
				f.succeeds(f.get(f.ctx, key(7)))
				f.succeeds(askMeta(f))
				f.routes, f.meta = routes, meta
				f.succeeds(f.get(f.within(30*time.Second), key(7)))
				f.succeeds(askMeta(f))
			})
		})
	}
}
