package meta

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Tx is one run of an optimistic transaction. Its first read is a current one and fixes the
// snapshot for the rest, so a Tx never sees a state that did not exist.
type Tx struct {
	db         *DB
	ctx        context.Context
	at         int64
	conditions []*pb.Condition
	writes     map[string]*pb.Write
	committed  int64
	pins       []Entry // once peekPins has read them
	// fetched has the records that Prefetch has read.
	fetched []Entry
}

func (db *DB) begin(ctx context.Context) *Tx {
	return &Tx{db: db, ctx: ctx, writes: map[string]*pb.Write{}}
}

// Now returns the timestamp of the snapshot, or 0 before the first read.
func (tx *Tx) Now() int64 { return tx.at }

// CommittedAt returns the timestamp of the records that it wrote, once Update has committed it.
func (tx *Tx) CommittedAt() int64 { return tx.committed }

// Get returns the record under key, as the transaction has left it.
func (tx *Tx) Get(key string) (Entry, error) {
	if w := tx.writes[key]; w != nil {
		return tx.written(w), nil
	}
	e, err := tx.Peek(key)
	if err == nil {
		tx.dependOn(e)
	}
	return e, err
}

// List returns the records whose keys start with prefix, in key order, as the transaction has left them.
func (tx *Tx) List(prefix string) ([]Entry, error) {
	l := newListing(prefix, nil)
	stored, err := tx.scan(l)
	if err != nil {
		return nil, err
	}
	tx.dependOnSpan(l.span)
	byKey := map[string]Entry{}
	for _, e := range stored {
		byKey[e.Key] = e
	}
	for key, w := range tx.writes {
		if w.Kind == pb.Write_DELETE {
			delete(byKey, key)
		} else if keys.Contains(l.span, w.Key) {
			byKey[key] = tx.written(w)
		}
	}
	return inKeyOrder(byKey), nil
}

// NoneAbove reports whether no record under prefix comes after key. If so, the commit depends on that.
func (tx *Tx) NoneAbove(prefix, key string) (bool, error) {
	l := newListing(prefix, []Option{Limit(1)})
	l.span.Start, l.keysOnly = keys.Next([]byte(key)), true
	found, err := tx.scan(l)
	tx.dependOnSpan(l.span)
	return len(found) == 0, err
}

// Put stores value under key when the transaction commits.
func (tx *Tx) Put(key string, value []byte) {
	tx.writes[key] = &pb.Write{Key: []byte(key), Value: value}
}

// Replace is Put, and makes the commit depend on a record that Peek has returned.
func (tx *Tx) Replace(old Entry, value []byte) {
	tx.dependOn(old)
	tx.Put(old.Key, value)
}

// Delete removes the record under key when the transaction commits.
func (tx *Tx) Delete(key string) {
	tx.writes[key] = &pb.Write{Kind: pb.Write_DELETE, Key: []byte(key)}
}

// written shows a pending write as a record. Its timestamp is not known yet, only that it is above the snapshot's.
func (tx *Tx) written(w *pb.Write) Entry {
	if w.Kind == pb.Write_DELETE {
		return Entry{Key: string(w.Key)}
	}
	return Entry{Key: string(w.Key), Value: w.Value, At: tx.at + 1}
}

func (tx *Tx) dependOn(e Entry) {
	tx.conditions = append(tx.conditions, &pb.Condition{Key: []byte(e.Key), At: e.At})
}

func (tx *Tx) dependOnSpan(span *pb.Span) {
	tx.conditions = append(tx.conditions, &pb.Condition{Target: pb.Condition_UNCHANGED_SINCE, Key: span.Start, End: span.End, At: tx.at})
}

func (tx *Tx) commit() (bool, error) {
	if len(tx.writes) == 0 {
		return true, nil
	}
	txn := &pb.Txn{Conditions: tx.conditions, Then: inKeyOrder(tx.writes)}
	resp, err := tx.db.send(tx.ctx, &pb.Request{Op: &pb.Request_Txn{Txn: txn}})
	tx.committed = resp.GetTxn().GetAt()
	return resp.GetTxn().GetSucceeded(), err
}

func inKeyOrder[V any](m map[string]V) []V {
	values := make([]V, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

// message is a generated message, *T.
type message[T any] interface {
	*T
	pb.Stored
}

// Decode returns the message in a record; an absent record holds the empty one.
func Decode[T any, P message[T]](e Entry) (P, error) {
	m := P(new(T))
	if err := pb.DecodeStored(m, e.Value); err != nil {
		return nil, fmt.Errorf("meta record %q: %w", e.Key, err)
	}
	return m, nil
}

// DecodeAll is Decode for each of entries.
func DecodeAll[T any, P message[T]](entries []Entry) ([]P, error) {
	all := make([]P, len(entries))
	for i, e := range entries {
		var err error
		if all[i], err = Decode[T, P](e); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// PutMessage is Put for a generated message.
func (tx *Tx) PutMessage(key string, m interface{ MarshalVT() ([]byte, error) }) {
	value, _ := m.MarshalVT() // generated marshalling has no failing path
	tx.Put(key, value)
}
