package etcd_test

import (
	"fmt"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/httpcaller"
	"github.com/ebbkv/ebb/internal/transport"
)

const queueHead = "a/head"

// queueReaders starts a cluster whose queue lies behind so many empty ranges. It returns a way to read
// the first key through each interface, as a user who may not read history.
func queueReaders(t testing.TB, emptied int) map[string]func() string {
	c, certs := issue(t)
	options := devcluster.Options{NodeArgs: func(int) []string { return []string{"--certs", certs} }, Admin: transport.Config{TLS: c.trust, Token: c.rootToken}}
	for i := range emptied {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "a/%06d", i))
	}
	c.Cluster = devtest.Start(t, options)
	ctx, root, token := t.Context(), c.native(t), client.NewToken()
	must(root.Put(ctx, []byte(queueHead), nil))
	must(root.Put(ctx, []byte("a/tail"), nil))
	kv := c.loginWith(t, "mailer", token, client.CanRead)
	login := client.Options{Endpoints: c.Endpoints(), TLS: c.trust, Token: token}
	db, web := must(client.Open(login)), httpcaller.New(login, false)
	t.Cleanup(func() { _, _ = db.Close(), web.Close() })
	return map[string]func() string{
		"Go": func() string {
			return string(must(db.Scan(ctx, []client.Span{client.Prefix([]byte("a/"))}, client.ScanOptions{Limit: 1}).Collect())[0].Key)
		},
		"command": func() string {
			scan := exec.CommandContext(ctx, devtest.Binary(t), "scan", "--prefix", "a/", "--limit", "1", "--keys-only")
			scan.Env = []string{"EBB_ENDPOINTS=" + strings.Join(c.Endpoints(), ","), "EBB_CA=" + c.caFile, "EBB_TOKEN=" + token}
			return strings.TrimSpace(string(must(scan.Output())))
		},
		"HTTP": func() string {
			rows, _, err := web.Scan(ctx, url.Values{"prefix": {"a/"}, "linearizable": {"true"}}, 1)
			return string(httpcaller.Bytes(must(rows, err)[0].Key.Key, nil))
		},
		"etcd": func() string {
			return string(must(kv.Get(ctx, "a/", clientv3.WithFirstKey()...)).Kvs[0].Key)
		},
	}
}

func TestEveryInterfaceReadsAQueueBehindEmptiedRanges(t *testing.T) {
	for name, first := range queueReaders(t, client.MaxCurrentRanges+20) {
		if got := first(); got != queueHead {
			t.Errorf("%s found %q first", name, got)
		}
	}
}

func BenchmarkQueueHead(b *testing.B) {
	for _, emptied := range []int{250, 1200, 5000} {
		b.Run(fmt.Sprint(emptied), func(b *testing.B) {
			for name, first := range queueReaders(b, emptied) {
				b.Run(name, func(b *testing.B) {
					for first(); b.Loop(); {
						first()
					}
				})
			}
		})
	}
}
