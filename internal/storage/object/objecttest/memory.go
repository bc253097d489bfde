// Package objecttest is an object.Store in memory, whose calls can be made to fail or stall.
package objecttest

import (
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ebbkv/ebb/internal/storage/object"
)

// Memory is a store. Its zero value is empty and never fails.
type Memory struct {
	// Refuse, if set, is asked before each file is stored.
	Refuse func(name string, size int) error

	mu    sync.Mutex
	files map[string][]byte
}

// Names returns the sorted names of all files.
func (m *Memory) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// Get returns what a file holds, or nil.
func (m *Memory) Get(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.files[name]
}

// Swap replaces a file, or deletes it if data is nil, and returns what it held.
func (m *Memory) Swap(name string, data []byte) (old []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files == nil {
		m.files = map[string][]byte{}
	}
	if old, m.files[name] = m.files[name], data; data == nil {
		delete(m.files, name)
	}
	return old
}

// Through returns the store as one machine sees it. Unless fault is nil, it is called before each operation, and also
// after each change, so that a change can take effect and still fail. It may block, and its error is the operation's.
func (m *Memory) Through(fault func(context.Context) error) object.Store {
	if fault == nil {
		fault = context.Context.Err
	}
	return view{m, fault}
}

type view struct {
	*Memory
	fault func(context.Context) error
}

func (v view) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := v.fault(ctx); err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	data, ok := v.files[name]
	if !ok {
		return nil, fs.ErrNotExist
	}
	size := int64(len(data))
	return slices.Clone(data[min(offset, size):min(offset+length, size)]), nil
}

func (v view) List(ctx context.Context, folder string) (names []string, _ error) {
	if err := v.fault(ctx); err != nil {
		return nil, err
	}
	for _, name := range v.Names() {
		if rest, ok := strings.CutPrefix(name, folder+"/"); ok {
			child, _, _ := strings.Cut(rest, "/")
			names = append(names, child)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (v view) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	if err := v.fault(ctx); err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, name := range v.Names() {
		if strings.HasPrefix(name, folder+"/") {
			sizes[name] = int64(len(v.Get(name)))
		}
	}
	return sizes, nil
}

func (v view) RemoveAll(ctx context.Context, folder string) error {
	if err := v.fault(ctx); err != nil {
		return err
	}
	names := slices.DeleteFunc(v.Names(), func(name string) bool { return !strings.HasPrefix(name, folder+"/") })
	for i, name := range names {
		if v.Swap(name, nil); i == len(names)/2 {
			if err := v.fault(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

type writer struct {
	view
	ctx  context.Context
	name string
	data []byte
}

func (v view) Create(ctx context.Context, name string) (object.Writer, error) {
	return &writer{v, ctx, name, []byte{}}, nil
}

func (w *writer) Write(data []byte) error {
	w.data = append(w.data, data...)
	return nil
}

func (w *writer) Commit() error {
	if err := w.fault(w.ctx); err != nil {
		return err
	}
	if w.Refuse != nil {
		if err := w.Refuse(w.name, len(w.data)); err != nil {
			return err
		}
	}
	w.Swap(w.name, w.data)
	return w.fault(w.ctx)
}

func (*writer) Abort() {}
