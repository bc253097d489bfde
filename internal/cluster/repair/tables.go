package repair

import (
	"iter"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Whatever a plan has for each transaction or write is in its tables, which go on in a scratch file once they have taken their
// share of the memory: the graph, the entries of the census, the fates, and the parts' fingerprints. Whatever goes through many
// transactions does so in batches, and sorts them through the same file. The exceptions that a plan finds are the same either way.
//
// A file that fails reads as zeros. So nothing leaves the plan until tablesFailed has said that it has not.

// newTables returns the store for one plan's.
func (e *Env) newTables() *spill.Store {
	// The pages, slices and batches that are under way need about passingBytes, on the smallest node too.
	const cacheShare, passingBytes = 8, 64 << 20
	memory := min(max((e.Memory-passingBytes)/2, e.Memory/8), e.TableBytes)
	return spill.New(spill.Config{Disk: e.Disk, MemoryBytes: memory, CacheBytes: memory / cacheShare, Geometry: e.Geometry})
}

// tablesFailed returns nil if all that has been read from the plan's tables was right.
func tablesFailed(p *Plan) error {
	if err := p.tables.Err(); err != nil {
		return pb.Errorf(pb.Code_INTERNAL, "node %d could not keep the rewind's plan on its disk: %v", p.env.Node, err)
	}
	return nil
}

// batchLength is the most transactions that one step of a plan has in memory at once.
func (e *Env) batchLength() int {
	const memoryForOne = 1024
	return int(max(min(e.Memory/memoryForOne, e.BatchLength), 1))
}

// sorted yields some items in order, and each once.
func sorted[T comparable](p *Plan, items iter.Seq[T], compare func(a, b T) int) iter.Seq[T] {
	return spill.Sorted(p.tables, items, p.env.batchLength(), compare)
}

// shelf is some stretches of a list that many share.
type shelf[T any] struct {
	list *spill.List[T]
	// bounds has the start and the end of each.
	bounds [][2]int
	len    int
}

// add puts some items at the end of the list, and returns the bytes by which the shelf itself has grown.
func (s *shelf[T]) add(list *spill.List[T], items []T) (grown int64) {
	const boundsBytes = 16
	if len(items) == 0 {
		return 0
	}
	if n := len(s.bounds); n == 0 || s.bounds[n-1][1] != list.Len() {
		s.bounds, grown = append(s.bounds, [2]int{list.Len()}), boundsBytes
	}
	list.Append(items)
	s.list, s.len, s.bounds[len(s.bounds)-1][1] = list, s.len+len(items), list.Len()
	return grown
}

// pieces is like spill.List.Pieces.
func (s *shelf[T]) pieces() iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for _, b := range s.bounds {
			for piece := range s.list.Pieces(b[0], b[1]) {
				if !yield(piece) {
					return
				}
			}
		}
	}
}

func (s *shelf[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) {
		for piece := range s.pieces() {
			for _, item := range piece {
				if !yield(item) {
					return
				}
			}
		}
	}
}
