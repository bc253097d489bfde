//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// etcdClients is enough that no one connection's writer limits the generator.
const etcdClients = 4

// etcdStore runs traffic through etcd's own client, against etcd or Ebb. A revision is its timestamp.
// The client does not say when a failed write had no effect, so every such outcome stays open.
type etcdStore struct {
	clients []*clientv3.Client
	close   func()
}

func openEtcdStore(endpoints []string) (*etcdStore, error) {
	return openEtcdStores(endpoints, etcdClients)
}

func openEtcdStores(endpoints []string, n int) (*etcdStore, error) {
	clients, closeAll, err := rates.OpenAll(n, func() (*clientv3.Client, error) {
		return clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	})
	return &etcdStore{clients, closeAll}, err
}

func (s *etcdStore) next() *clientv3.Client { return s.clients[rand.IntN(len(s.clients))] }

func firstRow(kvs []*mvccpb.KeyValue) traffic.Row {
	if len(kvs) == 0 {
		return traffic.Row{}
	}
	return traffic.Row{Key: kvs[0].Key, Value: kvs[0].Value, Exists: true, At: kvs[0].ModRevision}
}

func (s *etcdStore) Get(ctx context.Context, key []byte) (traffic.Row, int64, error) {
	r, err := s.next().Get(ctx, string(key))
	if err != nil {
		return traffic.Row{}, 0, err
	}
	return firstRow(r.Kvs), r.Header.Revision, nil
}

func (s *etcdStore) Scan(ctx context.Context, start, end []byte, at int64, f func(traffic.Row)) (int64, error) {
	r, err := s.next().Get(ctx, string(start), clientv3.WithRange(string(end)), clientv3.WithRev(at))
	if err != nil {
		return 0, err
	}
	if r.More {
		return 0, errors.New("a range without a limit was answered in part")
	}
	for i := range r.Kvs {
		f(firstRow(r.Kvs[i:]))
	}
	if at == 0 {
		at = r.Header.Revision
	}
	return at, nil
}

func (s *etcdStore) Write(ctx context.Context, _ string, puts ...traffic.Put) (int64, error) {
	if len(puts) == 1 && puts[0].Value != nil {
		r, err := s.next().Put(ctx, string(puts[0].Key), string(puts[0].Value))
		if err != nil {
			return 0, err
		}
		return r.Header.Revision, nil
	}
	r, err := s.next().Txn(ctx).Then(opsOf(puts)...).Commit()
	if err != nil {
		return 0, err
	}
	return r.Header.Revision, nil
}

// Transfer follows etcd's own idiom: a transaction whose condition fails returns the new values.
func (s *etcdStore) Transfer(ctx context.Context, puts [2]traffic.Put, saw func([2]traffic.Row)) (int64, error) {
	from, to := string(puts[0].Key), string(puts[1].Key)
	reads := []clientv3.Op{clientv3.OpGet(from), clientv3.OpGet(to)}
	r, err := s.next().Txn(ctx).Then(reads...).Commit()
	for err == nil {
		rows := [2]traffic.Row{firstRow(r.Responses[0].GetResponseRange().Kvs), firstRow(r.Responses[1].GetResponseRange().Kvs)}
		saw(rows)
		r, err = s.next().Txn(ctx).
			If(clientv3.Compare(clientv3.ModRevision(from), "=", rows[0].At), clientv3.Compare(clientv3.ModRevision(to), "=", rows[1].At)).
			Then(opsOf(puts[:])...).Else(reads...).Commit()
		if err == nil && r.Succeeded {
			return r.Header.Revision, nil
		}
	}
	return 0, err
}

func opsOf(puts []traffic.Put) []clientv3.Op {
	ops := make([]clientv3.Op, len(puts))
	for i, p := range puts {
		if p.Value == nil {
			ops[i] = clientv3.OpDelete(string(p.Key))
		} else {
			ops[i] = clientv3.OpPut(string(p.Key), string(p.Value))
		}
	}
	return ops
}
