package client_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// undoHalvesAtOnce has each transaction write two keys, rewinds some of those one by one, and then undoes all the rewinds at once.
func undoHalvesAtOnce(t *testing.T, step int) (undos []client.Rewind) {
	const keys = 16
	s, _ := ownCluster(t, nil, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	for range 3 {
		to, ids := s.txn("app", s.putOf(keys, "")), []uint64{}
		for i := 0; i < keys; i += 2 {
			s.txn("app", s.putOf(i, "invoice"), s.putOf(i+1, "account"))
		}
		for i := 0; i < keys; i += step {
			ids = append(ids, s.rewind(client.RewindPlan{Spans: []client.Span{client.Key(s.key(i))}, To: to}).ID)
		}
		done := make([]client.Rewind, len(ids))
		var all sync.WaitGroup
		for i, id := range ids {
			all.Go(func() {
				var err error
				if done[i], err = s.Undo(ctx, id, ""); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		undos = append(undos, done...)
	}
	return undos
}

func TestUndosAtOnceNeverWaitForEachOthersFences(t *testing.T) {
	for name, step := range map[string]int{"of different transactions": 2, "of the same": 1} {
		t.Run(name, func(t *testing.T) {
			for _, undo := range undoHalvesAtOnce(t, step) {
				for _, setback := range undo.Setbacks {
					if strings.Contains(setback.Why, "waiting for the outcome of rewind") || step == 2 && strings.Contains(setback.Why, "started earlier") {
						t.Errorf("rewind %d was held up: %s", undo.ID, setback.Why)
					}
				}
			}
		})
	}
}
