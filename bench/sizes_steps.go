//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// A number in a step's name is its usual size. The steps run in this order, and each counts on what the earlier ones wrote.

func (s *sized) bulk() {
	s.file("good.jsonl", "", s.keys, func(key string) string { return fmt.Sprintf(`{"key":%q,"value":%q}`, key, freshValue()) })
	s.file("keys", "", s.n(1000), func(key string) string { return key })
	s.command("import JSON Lines", "ebb import good.jsonl --json", s.keys)
	s.command("export JSON Lines", "ebb export --all | wc -l", s.keys)
	s.command("export CSV", "ebb export --all --format csv | wc -l", s.keys+1)
	s.command("scan", "ebb scan --all | wc -l", s.keys)
	s.command("scan --reverse", "ebb scan --all --reverse | wc -l", s.keys)
	s.command("scan --count", "ebb scan --all --count", s.keys)
	s.command("scan --limit 20", "ebb scan --all --limit 20 | wc -l", 20)
	s.command("scan of 1,000 keys", "ebb scan --keys-from keys --as-of now | wc -l", s.n(1000))
}

func (s *sized) points() {
	s.file("puts", "", s.n(1000), func(key string) string { return "put " + key + "/note " + freshValue() })
	s.file("conditions", "", s.n(1000), func(key string) string { return "if-exists " + key })
	s.prepare(fmt.Sprintf("head -c %d /dev/urandom > value", s.n(400<<10)))
	s.command("put of 400 KiB", "ebb put large --from value --json", "at")
	s.command("get of 400 KiB", "ebb get large --raw | cmp - value && echo same", "same")
	s.command("txn of 1,000 puts", "ebb txn --json < puts", `succeeded":true`)
	s.command("txn of 1,000 conditions", "ebb txn --json < conditions", `succeeded":true`)
	s.command("get of 1,000 keys", "ebb get $(cat keys) --as-of now | wc -l", s.n(1000))
	s.command("del of 1,000 keys", "ebb del $(sed 's|$|/note|' keys) --json", "at")
	s.command("version", "ebb version --json", "version")
	s.command("now", "ebb now --json", "at")
	s.file("scratch.csv", "key,value\n", s.n(10_000), func(key string) string { return "scratch/" + key + ",x" })
	s.prepare("ebb import scratch.csv")
	s.command("txn del-prefix of 10,000", "ebb txn del-prefix scratch/ --json", `succeeded":true`)
}

func (s *sized) etcdCalls() {
	var store *etcdStore
	s.do(func() (err error) {
		store, err = openEtcdStore(s.nodes.Endpoints())
		return err
	})
	if s.failure != nil {
		return
	}
	defer store.close()
	etcd := store.next()
	s.time("etcd: 1,000 puts to one key", func() error {
		var writers errgroup.Group
		writers.SetLimit(32)
		for range s.n(1000) {
			writers.Go(func() error {
				_, err := etcd.Put(s.ctx, "busy", freshValue())
				return err
			})
		}
		return writers.Wait()
	})
	get := func(name string, want int, opts ...clientv3.OpOption) {
		s.time(name, func() error {
			r, err := etcd.Get(s.ctx, "invoice/", append(opts, clientv3.WithSerializable())...)
			if err != nil {
				return err
			}
			return says(fmt.Sprint(r.Count), want)
		})
	}
	get("etcd: Range of 10,000", s.n(10_000), clientv3.WithRange(invoice(s.n(10_000))))
	get("etcd: Range, count only", s.keys, clientv3.WithPrefix(), clientv3.WithCountOnly())
	s.time("etcd: Range, pages of 1,000", func() error { return s.pageThrough(etcd) })
	s.time("etcd: Txn of 250 puts", func() error {
		var puts []clientv3.Op
		for i := range s.n(250) {
			puts = append(puts, clientv3.OpPut("note/"+invoice(i), freshValue()))
		}
		_, err := etcd.Txn(s.ctx).Then(puts...).Commit()
		return err
	})
	s.time("etcd: DeleteRange of 250", func() error {
		r, err := etcd.Delete(s.ctx, "note/", clientv3.WithPrefix())
		if err != nil {
			return err
		}
		return says(fmt.Sprint(r.Deleted), s.n(250))
	})
}

func (s *sized) pageThrough(etcd *clientv3.Client) error {
	for from, revision, rows := "invoice/", int64(0), 0; ; {
		r, err := etcd.Get(s.ctx, from, clientv3.WithRange("invoice0"), clientv3.WithLimit(1000), clientv3.WithRev(revision), clientv3.WithSerializable())
		if err != nil {
			return err
		}
		if rows += len(r.Kvs); !r.More {
			return says(fmt.Sprint(rows), s.keys)
		}
		if from = string(r.Kvs[len(r.Kvs)-1].Key) + "\x00"; revision == 0 {
			revision = r.Header.Revision
		}
	}
}

// search damages half of the invoices, and looks for the damage.
func (s *sized) search() {
	bad := s.keys / 2
	s.do(func() (err error) {
		s.before, err = s.shell("ebb now")
		return err
	})
	s.file("bad.csv", "key,value\n", bad, func(key string) string { return key + "," + freshValue() })
	s.command("import CSV", "ebb import bad.csv --tag bad --json", bad)
	s.command("history of 1,000 versions", "ebb history busy | wc -l", s.n(1000))
	s.command("activity", "ebb activity --prefix invoice/", bad)
	s.command("diff", "ebb diff --all --from $T | wc -l", bad)
	s.command("diff --summary", "ebb diff --all --from $T --summary", bad)
	s.command("rewind --dry-run", "ebb rewind --all --to $T --only-tag bad --no-counters --dry-run", bad)
}

func (s *sized) page(name, path string, want any) {
	s.time(name, func() error {
		r, err := http.Get("http://" + s.nodes.Endpoints()[0] + path)
		if err != nil {
			return err
		}
		body, err := io.ReadAll(r.Body)
		return errors.Join(err, r.Body.Close(), says(string(body), want))
	})
}

func (s *sized) pages() {
	s.page("console: timeline", "/console/?prefix=invoice/", s.keys/2)
	s.page("console: data", "/console/data?prefix=invoice/", invoice(9))
	s.page("console: history", "/console/key?key=busy", "busy")
	s.page("console: changes", "/console/diff?prefix=invoice/&at="+s.before, s.keys/2)
	s.page("console: preview", "/console/rewind?prefix=invoice/&at="+s.before, s.keys/2)
	s.page("console: health", "/console/health", "Closed lag")
	s.page("metrics", "/metrics", "gauge")
}

func (s *sized) repairs() {
	bad := s.keys / 2
	s.command("rewind", "ebb rewind --all --to $T --only-tag bad --no-counters --yes --json", bad)
	s.command("rewinds ID --changes", "ebb rewinds 1 --changes --json | wc -l", bad)
	s.command("undo --no-preview", "ebb undo 1 --yes --no-preview", "committed")
	s.command("rewind of 1,000 keys", "ebb rewind --keys-from keys --to $T --yes --json", fmt.Sprint(`restored":`, s.n(1000)))
	s.command("20 rewinds of one key", s.repeat(20, "ebb rewind --key "+invoice(1)+" --to $T --yes --no-preview")+" | grep -c committed", s.n(20))
	s.command("rewinds, listing those", "ebb rewinds --json | wc -l", s.n(20)+3)
	s.page("console: rewind log", "/console/rewinds", fmt.Sprint("Rewind ", s.n(20)+3))
}

// repeat returns a loop, in which $i counts.
func (s *sized) repeat(usual int, line string) string {
	return fmt.Sprintf("for i in $(seq %d); do %s; done", s.n(usual), line)
}

func (s *sized) records() {
	s.command("pin add, 10 times", s.repeat(10, "ebb pin add p$i --json")+" | wc -l", s.n(10))
	s.command("pin, listing those", `ebb pin --json | grep -c '"name":"p[0-9]'`, s.n(10))
	s.command("users add, 10 times", s.repeat(10, "ebb users add u$i")+" | wc -l", s.n(10))
	s.command("users, listing those", `ebb users --json | grep -c '"name":"u'`, s.n(10))
	s.command("settings", "ebb settings --retention 25h --json", "90000")
	s.command("status", "ebb status --json", "healthy")
	s.command("nodes", "ebb nodes --json | wc -l", nodes)
	s.command("ranges", "ebb ranges --json | grep -c "+invoice(s.keys/2), 2)
}

func (s *sized) upkeep() {
	var splits []string
	for _, i := range s.spread(s.n(10)) {
		splits = append(splits, invoice(i+1))
	}
	s.command("split at 10 keys", "ebb split "+strings.Join(splits, " ")+" && ebb ranges --json --key "+splits[len(splits)-1], `start":"`+splits[len(splits)-1])
	s.command("nodes drain --wait", "ebb nodes drain 3 --wait && ebb nodes resume 3 && echo done", "done")
	s.time("a node stops", func() error { s.nodes.Terminate(1); return nil })
	s.time("it starts and serves", func() error { return errors.Join(s.nodes.Restart(1), s.nodes.AwaitReady(s.ctx, 1)) })
	s.time("a killed node serves again", func() error { return errors.Join(s.nodes.Restart(2), s.nodes.AwaitReady(s.ctx, 2)) })
	s.time("a node joins", func() error {
		_, err := s.nodes.Add()
		return err
	})
	s.command("nodes decommission --wait", "ebb nodes decommission 1 --wait && echo done", "done")
	s.command("scan --count after all that", "ebb scan --prefix invoice/ --as-of now --count", s.keys)
}
