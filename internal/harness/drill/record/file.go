package record

import (
	"encoding/gob"
	"fmt"
	"io"
	"math"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// saved is what a later run needs in order to carry on: each key's newest version, and the open writes.
type saved struct {
	Shape     dataset.Shape
	Worker    int
	LastWrite uint32
	Issued    uint64
	Newest    []Version // by dataset.Index
	Open      []savedWrite
}

type savedWrite struct {
	Change
	ID    dataset.WriteID
	Tag   Tag
	Floor int64
}

// Save writes the record for Restore. No write may be in flight.
func (r *Record) Save(w io.Writer) error {
	s := saved{Shape: r.data.Shape, Worker: r.data.Worker, LastWrite: r.lastWrite.Load(), Issued: r.issued.Load()}
	r.each(dataset.Any, func(h history) {
		v, _ := h.last(h.upTo(math.MaxInt64))
		s.Newest = append(s.Newest, v)
	})
	r.eachOpen(func(k dataset.Key, o openWrite) {
		s.Open = append(s.Open, savedWrite{Change{k, o.deletes}, o.ID, o.Tag, o.floor})
	})
	return gob.NewEncoder(w).Encode(s)
}

// Restore reads a saved record. The damage may differ from that of the run that saved it; nothing else may.
func Restore(data *dataset.Set, from io.Reader) (*Record, error) {
	var s saved
	if err := gob.NewDecoder(from).Decode(&s); err != nil {
		return nil, fmt.Errorf("not a drill's record: %w", err)
	}
	s.Shape.Corrupt, s.Shape.Spans, s.Shape.Scattered = data.Corrupt, data.Spans, data.Scattered
	if s.Shape != data.Shape || s.Worker != data.Worker {
		return nil, fmt.Errorf("it was saved with --worker %d/%d --seed %d --invoices %d --value-size %d --filler %d --prefix %q",
			s.Worker, s.Shape.Workers, s.Shape.Seed, s.Shape.Invoices, s.Shape.ValueSize, s.Shape.Filler, s.Shape.Prefix)
	}
	r := New(data)
	r.lastWrite.Store(s.LastWrite)
	r.issued.Store(s.Issued)
	for index, v := range s.Newest {
		if v.At != 0 {
			h := r.lock(data.Own(index))
			r.insert(h, v)
			h.Unlock()
		}
	}
	for _, o := range s.Open {
		w := &Write{ID: o.ID, Tag: o.Tag, Changes: []Change{o.Change}}
		w.ended.Store(true)
		h := r.lock(o.Key)
		h.open[openKey{o.Key, o.ID}] = openWrite{w, o.Floor, o.Delete}
		h.Unlock()
	}
	return r, nil
}
