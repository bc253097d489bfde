package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/cli"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// The examples, and the tests that break nothing, share one cluster.
var (
	endpoints []string
	c         *client.Client
	ctx       = context.Background()
)

func TestMain(m *testing.M) {
	// The cluster's nodes are this same program.
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	if err := withCluster(m); err != nil {
		log.Fatal(err)
	}
}

func withCluster(m *testing.M) error {
	dir, err := os.MkdirTemp("", "ebb-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := devcluster.Start(ctx, devcluster.Options{Dir: dir})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	endpoints = cluster.Endpoints()
	if c, err = client.Open(client.Options{Endpoints: endpoints, Timeout: time.Minute}); err != nil {
		return err
	}
	defer c.Close()
	m.Run()
	select {
	case err := <-cluster.Crashes():
		return err
	default:
		return nil
	}
}

// space is a test's own keys, numbered from 0 and divided into ranges.
type space struct {
	testing.TB
	*client.Client
	prefix string
}

var spaces atomic.Int64

// newSpace splits ranges at the numbered keys.
func newSpace(t testing.TB, c *client.Client, splits ...int) space {
	t.Helper()
	s := space{t, c, fmt.Sprintf("test%03d/", spaces.Add(1))}
	for _, i := range splits {
		s.ok(c.Split(ctx, s.key(i)))
	}
	return s
}

func (s space) key(i int) []byte { return fmt.Appendf(nil, "%s%05d", s.prefix, i) }

func (s space) all() []client.Span { return []client.Span{client.Prefix([]byte(s.prefix))} }

func (s space) ok(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s space) fails(err, kind error) {
	s.Helper()
	if _, own := errors.AsType[*client.Error](err); !own || !errors.Is(err, kind) {
		s.Fatalf("got the error %v, want %v", err, kind)
	}
}

// same compares how two things print.
func (s space) same(got, want any) {
	s.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.Fatalf("\n got %v\nwant %v", got, want)
	}
}

// set writes numbered keys in one transaction. The value "-" deletes.
func (s space) set(tag string, values map[int]string) client.Timestamp {
	s.Helper()
	txn := client.Txn{Tag: tag}
	for i, value := range values {
		if value == "-" {
			txn.Then = append(txn.Then, client.Delete(s.key(i)))
		} else {
			txn.Then = append(txn.Then, client.Put(s.key(i), []byte(value)))
		}
	}
	result, err := s.Txn(ctx, txn)
	s.ok(err)
	return result.At
}

func (s space) number(key []byte) (i int) {
	_, err := fmt.Sscanf(string(key[len(s.prefix):]), "%d", &i)
	s.ok(err)
	return i
}

// show returns rows as number=value.
func (s space) show(listing *client.Listing[client.Row]) (shown []string) {
	s.Helper()
	for row, err := range listing.All() {
		s.ok(err)
		shown = append(shown, fmt.Sprintf("%d=%s", s.number(row.Key), row.Value))
	}
	return shown
}

func (s space) rows(at client.Timestamp) []string {
	s.Helper()
	return s.show(s.Scan(ctx, s.all(), client.ScanOptions{At: at}))
}

// changes returns each change as kind:number:before>after, and then its discarded values.
func (s space) changes(listing *client.Listing[client.Change]) (shown []string) {
	s.Helper()
	for change, err := range listing.All() {
		s.ok(err)
		text := fmt.Sprintf("%v:%d:%s>%s", change.Kind(), s.number(change.Key), change.Before.Value, change.After.Value)
		for _, v := range change.Discarded {
			text += "," + string(v.Value)
		}
		shown = append(shown, text)
	}
	return shown
}
