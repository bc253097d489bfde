package bulk

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
)

const (
	waveBytes   = 32 << 20
	rowOverhead = 64
)

// wave is a run of a file's rows. It is sorted, so that each batch stays in one range and needs no two-phase
// commit, whatever the order of the file. It keeps only the last row of each key, so its batches can run in any order.
type wave struct {
	rows     []Row
	replaced int
	lastLine int
	err      error
}

func gather(rows iter.Seq2[Row, error], limit int) iter.Seq[wave] {
	return func(yield func(wave) bool) {
		var held []Row
		size := 0
		for row, err := range rows {
			if err != nil {
				yield(wave{err: err})
				return
			}
			held = append(held, row)
			if size += row.size(); size >= limit {
				if !yield(newWave(held)) {
					return
				}
				held, size = make([]Row, 0, len(held)), 0
			}
		}
		if len(held) > 0 {
			yield(newWave(held))
		}
	}
}

func (r Row) size() int { return len(r.Key) + len(r.Value) + rowOverhead }

func newWave(rows []Row) wave {
	w := wave{lastLine: rows[len(rows)-1].Line}
	for i := range rows {
		rows[i].Line = i // a JSON array may have all its rows on one line
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(bytes.Compare(a.Key, b.Key), b.Line-a.Line) })
	w.rows = slices.CompactFunc(rows, func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) })
	w.replaced = len(rows) - len(w.rows)
	return w
}

func (w wave) size() (size int) {
	for _, row := range w.rows {
		size += row.size()
	}
	return size
}

func (w wave) sum() uint64 {
	var s seal
	for _, row := range w.rows {
		s.add(row.Key, row.Value)
	}
	return s.sum
}

// shareKey reports whether the rows of two waves have a key in common.
func shareKey(a, b []Row) bool {
	if len(a) == 0 || len(b) == 0 || bytes.Compare(a[0].Key, b[len(b)-1].Key) > 0 || bytes.Compare(b[0].Key, a[len(a)-1].Key) > 0 {
		return false
	}
	for len(a) > 0 && len(b) > 0 {
		switch bytes.Compare(a[0].Key, b[0].Key) {
		case 0:
			return true
		case -1:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return false
}
