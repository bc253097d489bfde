package eval

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// judgeCounters returns a branch with its writes to counters as keys.Counters.Write has them, or refuses it.
func (e *Evaluator) judgeCounters(writes []*pb.Write, conditions []*pb.Condition) ([]*pb.Write, error) {
	judged := writes
	for i, w := range writes {
		if keys.DeletesSpan(w) || !e.Counters.Has(w.Key) {
			continue
		}
		held, err := e.Newest(w.Key)
		if err == nil {
			w, err = e.Counters.Write(w, held, conditions)
		}
		if err != nil {
			return nil, err
		} else if w != writes[i] && &judged[0] == &writes[0] {
			judged = slices.Clone(writes)
		}
		if w != writes[i] {
			judged[i] = w
		}
	}
	return judged, nil
}

// ErrUnlistedCounter refuses a deletion of spans that cannot list its keys, and so could not keep a counter's number.
func ErrUnlistedCounter(key []byte) error {
	return pb.Errorf(pb.Code_LIMIT, "the counter %.200q is among too many keys to delete at once: delete the counters by their keys first", key)
}
