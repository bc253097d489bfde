//go:build linux

package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
	"github.com/ebbkv/ebb/internal/harness/httpcaller"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	scenarios = append(scenarios, scenario{
		name: "http", about: "the servers' CPU for the billing mix at the rate of -from, through HTTP and through the Go client",
		shares: true, ebbOnly: true, run: (*trial).httpCost,
	})
}

// httpCost takes the three ways in turn, several times, so that each meets about the same compactions.
func (t *trial) httpCost(ctx context.Context) error {
	options := client.Options{Endpoints: t.cluster.Endpoints()}
	batched, single := httpcaller.New(options, true), httpcaller.New(options, false)
	defer batched.Close()
	defer single.Close()
	for range 3 {
		for _, way := range []struct {
			name  string
			store traffic.Store
		}{{"Go client", t.cluster.store()}, {"HTTP in batches", httpStore{batched}}, {"HTTP, a request a call", httpStore{single}}} {
			step, _, err := t.target(t.cluster, nil).Offer(ctx, t.through(way.store), offered(traffic.Billing, t.from), t.step)
			if err != nil {
				return err
			}
			t.report(fmt.Sprintf("Billing mix, %s: servers' CPU for a call, µs", way.name), 1e6/step.OpsPerCPU)
			t.report(fmt.Sprintf("Billing mix, %s: p50, ms", way.name), step.P50)
		}
	}
	return nil
}

// overHTTP returns a connector for callers of the HTTP API.
func (r *rig) overHTTP(mix pointMix) connector {
	return func(n int) (traffic.Server, func(), error) {
		if n = min(n, httpCallers); mix.batches {
			n = min(n, batchingCallers)
		}
		var stores httpStores
		for range n {
			caller := httpcaller.New(client.Options{Endpoints: r.endpoints, TLS: r.login.TLS, Token: r.login.Token}, mix.batches)
			caller.FewestInBatch, stores = mix.fewestInBatch, append(stores, httpStore{caller})
		}
		closeAll := func() {
			for _, s := range stores {
				_ = s.caller.Close() // it never fails
			}
		}
		if mix.large != nil {
			s, err := putLarge(r.Data, stores, mix.large)
			return s, closeAll, err
		}
		return r.through(&anyHTTPStore{stores[0], stores}), closeAll, nil
	}
}

// So many clients share the load. Each has many connections, and is busy enough to learn its routes while it warms up.
const httpCallers, batchingCallers = 16, 4

type httpStores []httpStore

func (all httpStores) any() httpStore { return all[rand.IntN(len(all))] }

// anyHTTPStore gives each of the billing mix's calls to one of several callers.
type anyHTTPStore struct {
	httpStore
	all httpStores
}

func (s *anyHTTPStore) Get(ctx context.Context, key []byte) (traffic.Row, int64, error) {
	return s.all.any().Get(ctx, key)
}

func (s *anyHTTPStore) Write(ctx context.Context, tag string, puts ...traffic.Put) (int64, error) {
	return s.all.any().Write(ctx, tag, puts...)
}

// largeGets answers every request by reading one of some large values, and checks it.
type largeGets struct {
	stores httpStores
	values []traffic.Put
}

const largeBytes = 100 << 10

func largeBinary() []byte {
	value := make([]byte, largeBytes)
	_, _ = crand.Read(value) // it never fails
	return value
}

func largeDocument() (value []byte) {
	for value = []byte("["); len(value) < largeBytes; {
		value = fmt.Appendf(value, `{"item":%q,"note":"delivered to the loading bay, and signed for","cents":%d},`, crand.Text(), rand.IntN(1e6))
	}
	return append(value, "0]"...)
}

func putLarge(data *dataset.Set, stores httpStores, value func() []byte) (*largeGets, error) {
	s := &largeGets{stores: stores}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for range 200 {
		put := traffic.Put{Key: fmt.Appendf(data.Bytes(data.OwnLoaded(rand.IntN(data.Invoices))), "~%s", crand.Text()), Value: value()}
		if _, err := stores.any().Write(ctx, "", put); err != nil {
			return nil, err
		}
		s.values = append(s.values, put)
	}
	return s, nil
}

func (*largeGets) Inside(traffic.Request) bool { return false }

func (s *largeGets) Do(ctx context.Context, _ traffic.Request) error {
	want := s.values[rand.IntN(len(s.values))]
	got, _, err := s.stores.any().Get(ctx, want.Key)
	if err == nil && !bytes.Equal(got.Value, want.Value) {
		err = fmt.Errorf("%q has the wrong value", want.Key)
	}
	return err
}

// httpStore runs traffic through the HTTP API. Every write has an idempotency key.
type httpStore struct{ caller *httpcaller.Caller }

func (s httpStore) Get(ctx context.Context, key []byte) (traffic.Row, int64, error) {
	v, err := s.caller.Get(ctx, key)
	if err != nil {
		return traffic.Row{}, 0, err
	}
	return traffic.Row{Key: key, Value: httpcaller.Bytes(v.Value.Value, v.ValueBase64), Exists: v.Exists, At: int64(v.At), Tag: v.Tag}, int64(v.AsOf), nil
}

func (s httpStore) Scan(ctx context.Context, start, end []byte, at int64, f func(traffic.Row)) (int64, error) {
	query := url.Values{"start": {string(start)}, "end": {string(end)}, "linearizable": {fmt.Sprint(at == 0)}}
	if at != 0 {
		query.Set("as_of", fmt.Sprint(at))
	}
	rows, readAt, err := s.caller.Scan(ctx, query, 0)
	for _, r := range rows {
		f(traffic.Row{Key: httpcaller.Bytes(r.Key.Key, r.KeyBase64), Value: httpcaller.Bytes(r.Value.Value, r.ValueBase64), Exists: true, At: int64(r.At), Tag: r.Tag})
	}
	return int64(readAt), err
}

func (s httpStore) Write(ctx context.Context, tag string, puts ...traffic.Put) (int64, error) {
	done, err := s.txn(ctx, &httpapi.TxnRequest{Tag: tag, Then: result.Each(puts, func(p traffic.Put) httpapi.Write {
		if p.Value == nil {
			return httpapi.Write{Delete: p.Key}
		}
		return httpapi.Write{Put: p.Key, Value: p.Value}
	})})
	return int64(done.At), err
}

func (httpStore) Transfer(context.Context, [2]traffic.Put, func([2]traffic.Row)) (int64, error) {
	return 0, errors.ErrUnsupported // the billing mix makes its transfers by adds
}

func (s httpStore) TransferByAdds(ctx context.Context, b *books.Books, from, to []byte, amount, least int64) error {
	_, err := drill.NoteTransfer(b, from, to, amount, least, func() (client.TxnResult, error) {
		return s.txn(ctx, &httpapi.TxnRequest{
			If:   []httpapi.Condition{{AtLeast: from, Amount: new(result.Amount(least + amount))}},
			Then: []httpapi.Write{{Add: from, Amount: new(result.Amount(-amount))}, {Add: to, Amount: new(result.Amount(amount))}},
		})
	})
	return err
}

func (s httpStore) txn(ctx context.Context, request *httpapi.TxnRequest) (client.TxnResult, error) {
	done, err := s.caller.Txn(ctx, request, s.caller.NewKey())
	if done == nil {
		return client.TxnResult{}, err
	}
	return client.TxnResult{At: done.At, ReadAt: done.At, Sums: result.Each(done.Sums, func(s result.Sum) int64 { return int64(s.Value) })}, err
}
