package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Indexes declares secondary indexes, and looks rows up in them.
type Indexes struct{ c *Client }

// IndexesOf returns the indexes of a client's cluster.
func IndexesOf(c *Client) Indexes { return Indexes{c} }

// IndexSettings describes an index.
type IndexSettings struct {
	Name  string
	Spans []Span
	// On is a list of columns such as `[value.status, value.due]`, or one alone. Each is an expression over key and value, as in ScanOptions.Where.
	On string
}

// Index is a declared index, and how far the nodes have got with it.
type Index struct {
	IndexSettings
	// Replicas counts those that hold some of its keys, and Built those of them that have their part of it.
	Replicas, Built uint64
	// Bytes is what it takes on all disks. It is 0 for a user who may read only some of its keys.
	Bytes uint64
	// Silent nodes did not answer, and are not counted. Those ShortOfRoom build nothing until their disks have more.
	Silent, ShortOfRoom []uint32
}

// Ready reports whether every node that answered has built its part. Until then lookups are right, but slow.
func (x Index) Ready() bool { return x.Built == x.Replicas }

func indexOf(s *pb.IndexStatus) Index {
	x := s.GetIndex()
	return Index{IndexSettings{x.GetName(), spansOf(x.GetSpans()), x.GetOn()}, s.Replicas, s.Ready, s.Bytes, s.Silent, s.ShortOfRoom}
}

// Add declares an index, and does not wait for it to be built. Declaring the same one again changes nothing, so a service may do
// that each time it starts. With other keys or another expression, the name gives ErrConflict.
func (xs Indexes) Add(ctx context.Context, s IndexSettings) error {
	spans, err := wireSpans(s.Spans)
	if err == nil {
		_, err = xs.c.ask(ctx, &pb.Request{Op: &pb.Request_AddIndex{AddIndex: &pb.AddIndex{Index: &pb.SecondaryIndex{Name: s.Name, Spans: spans, On: s.On}}}})
	}
	xs.c.declarations.set(s.Name, declaration{})
	return err
}

// Drop removes an index. The nodes free its space in the background.
func (xs Indexes) Drop(ctx context.Context, name string) error {
	_, err := xs.c.ask(ctx, &pb.Request{Op: &pb.Request_DropIndex{DropIndex: &pb.DropIndex{Name: name}}})
	xs.c.declarations.set(name, declaration{})
	return err
}

// List returns, by name, the indexes over any keys that the user may read. It asks every node.
func (xs Indexes) List(ctx context.Context) ([]Index, error) {
	resp, err := xs.c.ask(ctx, &pb.Request{Op: &pb.Request_ListIndexes{ListIndexes: &pb.ListIndexes{Progress: true}}})
	return each(resp.GetIndexes().GetIndexes(), indexOf), err
}

// Get returns one index. It asks every node.
func (xs Indexes) Get(ctx context.Context, name string) (Index, error) {
	status, err := xs.get(ctx, &pb.ListIndexes{Name: name, Progress: true})
	if err != nil {
		return Index{}, err
	}
	return indexOf(status), nil
}

func (xs Indexes) get(ctx context.Context, q *pb.ListIndexes) (*pb.IndexStatus, error) {
	if err := keys.CheckIndexName(q.Name); err != nil {
		return nil, failure(ctx, err)
	}
	resp, err := xs.c.ask(ctx, &pb.Request{Op: &pb.Request_ListIndexes{ListIndexes: q}})
	if list := resp.GetIndexes().GetIndexes(); len(list) == 1 && list[0].Index != nil {
		return list[0], nil
	}
	return nil, cmp.Or[error](err, errorf(nil, "the answer about an index does not describe it"))
}

// declarationLife is how long a lookup goes by what it has heard of an index. The nodes refuse one that has been dropped.
const declarationLife = time.Minute

// declarations remembers the indexes that have been looked up in.
type declarations struct {
	mu     sync.Mutex
	byName map[string]declaration
}

type declaration struct {
	index *pb.SecondaryIndex
	heard time.Duration
}

func (d *declarations) set(name string, to declaration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byName == nil || len(d.byName) > 2*keys.MaxIndexes {
		d.byName = map[string]declaration{}
	}
	d.byName[name] = to
}

// declared returns an index's declaration. If fresh is set, that is from the cluster's records.
func (xs Indexes) declared(ctx context.Context, name string, fresh bool) (*pb.SecondaryIndex, error) {
	d, now := xs.c.declarations, xs.c.rt.Mono()
	d.mu.Lock()
	known := d.byName[name]
	d.mu.Unlock()
	if known.index != nil && !fresh && now-known.heard < declarationLife {
		return known.index, nil
	}
	status, err := xs.get(ctx, &pb.ListIndexes{Name: name, Fresh: fresh})
	d.set(name, declaration{status.GetIndex().CloneVT(), now})
	return status.GetIndex(), err
}
