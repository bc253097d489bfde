package drill

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// Store runs traffic through Ebb's Go client.
type Store struct {
	Client *client.Client
	// Callers, if there are any, take the requests in Client's place, each one at random.
	Callers []*client.Client
	// Pick, if set, chooses the client of each request instead.
	Pick func() *client.Client
}

func (s Store) caller() *client.Client {
	if s.Pick != nil {
		return s.Pick()
	}
	if len(s.Callers) == 0 {
		return s.Client
	}
	return s.Callers[rand.IntN(len(s.Callers))]
}

func rowOf(key []byte, v client.Version) traffic.Row {
	return traffic.Row{Key: key, Value: v.Value, Exists: v.Exists, At: int64(v.At), Tag: v.Tag, Pending: v.Pending}
}

// Get implements traffic.Store.
func (s Store) Get(ctx context.Context, key []byte) (traffic.Row, int64, error) {
	versions, at, err := s.caller().GetMany(ctx, [][]byte{key}, client.Current)
	if err != nil {
		return traffic.Row{}, 0, err
	}
	return rowOf(key, versions[0]), int64(at), nil
}

// Scan implements traffic.Store.
func (s Store) Scan(ctx context.Context, start, end []byte, at int64, f func(traffic.Row)) (int64, error) {
	return s.scan(ctx, []client.Span{{Start: start, End: end}}, client.ScanOptions{At: client.Timestamp(at)}, f)
}

func (s Store) scan(ctx context.Context, spans []client.Span, options client.ScanOptions, f func(traffic.Row)) (int64, error) {
	rows := s.caller().Scan(ctx, spans, options)
	for row, err := range rows.Borrow() {
		if err != nil {
			return 0, err
		}
		f(traffic.Row{Key: row.Key, Value: row.Value, Exists: true, At: int64(row.At), Tag: row.Tag})
	}
	return int64(rows.At()), nil
}

// Write implements traffic.Store.
func (s Store) Write(ctx context.Context, tag string, puts ...traffic.Put) (int64, error) {
	result, err := s.caller().Txn(ctx, client.Txn{Then: writesOf(puts), Tag: tag})
	return int64(result.At), classify(err)
}

// Transfer implements traffic.Store.
func (s Store) Transfer(ctx context.Context, puts [2]traffic.Put, saw func([2]traffic.Row)) (int64, error) {
	from, to := puts[0].Key, puts[1].Key
	at, err := s.caller().Update(ctx, [][]byte{from, to}, func(current []client.Version) ([]client.Write, error) {
		saw([2]traffic.Row{rowOf(from, current[0]), rowOf(to, current[1])})
		return writesOf(puts[:]), nil
	})
	return int64(at), classify(err)
}

// TransferByAdds implements traffic.Adder.
func (s Store) TransferByAdds(ctx context.Context, b *books.Books, from, to []byte, amount, least int64) error {
	_, err := Teller{b, s.caller()}.Transfer(ctx, from, to, amount, least)
	return classify(err)
}

func writesOf(puts []traffic.Put) []client.Write {
	writes := make([]client.Write, len(puts))
	for i, p := range puts {
		if p.Value == nil {
			writes[i] = client.Delete(p.Key)
		} else {
			writes[i] = client.Put(p.Key, p.Value)
		}
	}
	return writes
}

// classify holds the client to its word: every error but ErrUnknownOutcome means that nothing was written.
func classify(err error) error {
	switch {
	case err == nil || errors.Is(err, client.ErrUnknownOutcome):
		return err
	case errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrConflict):
		return marked{err, traffic.ErrBusy}
	}
	return marked{err, traffic.ErrNotWritten}
}

// marked is an error that also matches mark, and keeps its own text.
type marked struct {
	error
	mark error
}

func (m marked) Unwrap() []error { return []error{m.error, m.mark} }
