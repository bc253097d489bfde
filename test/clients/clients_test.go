//go:build clients

package clients

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// language has the commands that run a client's programs, in a folder where its package is installed.
type language struct {
	dir                              string
	tests, transactTests, draftTests []string
	example, driver                  []string
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func command(t *testing.T, dir string, words ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	return cmd
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
	return string(out)
}

func (l language) against(t *testing.T, c *devcluster.Cluster, scheme string, words ...string) *exec.Cmd {
	cmd := command(t, l.dir, words...)
	cmd.Env = append(os.Environ(), "EBB_URLS="+scheme+strings.Join(c.Endpoints(), ","+scheme))
	return cmd
}

func start(t *testing.T) (*devcluster.Cluster, *client.Client) {
	c := devtest.Start(t, devcluster.Options{SplitKeys: [][]byte{[]byte("c"), []byte("ours/b"), []byte("theirs/b")}})
	db, err := client.Open(client.Options{Endpoints: c.Endpoints(), Timeout: time.Minute})
	check(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return c, db
}

func (l language) run(t *testing.T) {
	runFaults(t, l.open)
	for name, test := range map[string]func(*testing.T){
		"own tests": l.ownTests, "example": l.ledger, "incident": l.incident, "rolling restart": l.rollingRestart, "behind nginx": l.behindNginx,
		"two clusters": l.twoClusters, "functions": l.functions, "leaders": l.findsLeaders, "leaders out of reach": l.leadersOutOfReach,
		"serial order": l.serialOrder, "held commit": l.heldCommit, "feed meets dead connections": l.feedMeetsDeadConnections,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (l language) ownTests(t *testing.T) {
	var options devcluster.Options
	ca := devtest.Secure(t, &options)
	cmd := l.against(t, devtest.Start(t, options), "https://", l.tests...)
	cmd.Env = append(cmd.Env, "EBB_CA="+ca, "EBB_TOKEN="+options.Admin.Token)
	t.Log(output(t, cmd))
}

// functions runs transaction functions as a service, which has no right to history, and then drafts them as an administrator.
func (l language) functions(t *testing.T) {
	var options devcluster.Options
	ca := devtest.Secure(t, &options)
	c := devtest.Start(t, options)
	db, err := client.Open(client.Options{Endpoints: c.Endpoints(), TLS: options.Admin.TLS, Token: options.Admin.Token, Timeout: time.Minute})
	check(t, err)
	defer db.Close()
	service, token := client.User{Name: "service"}, client.NewToken()
	for prefix := range strings.FieldsSeq("once/ half/ gone/ span/ own/ lose/ turn/ early/ copy/ caught/ lost/") {
		service.Grants = append(service.Grants, client.Grant{Prefix: []byte(prefix), Rights: []client.Right{client.CanRead, client.CanWrite}})
	}
	check(t, db.AddUser(t.Context(), service, token))
	_, err = db.DeclareCounters(t.Context(), client.CounterChange{Add: [][]byte{[]byte("counter/")}})
	check(t, err)
	run := func(token string, words []string) {
		cmd := l.against(t, c, "https://", words...)
		cmd.Env = append(cmd.Env, "EBB_CA="+ca, "EBB_TOKEN="+token, "EBB="+devtest.Binary(t), "EBB_ENDPOINTS="+strings.Join(c.Endpoints(), ","))
		t.Log(output(t, cmd))
	}
	run(token, l.transactTests)
	run(options.Admin.Token, l.draftTests)
}

func (l language) ledger(t *testing.T) {
	const want = "took back 2 invoices\nr2 was rewound\naccount/ada 120\naccount/bob 20\ninvoice/1 100\ninvoice/4 50\ninvoice/5 20\n"
	c, db := start(t)
	_, err := db.DeclareCounters(t.Context(), client.CounterChange{Add: [][]byte{[]byte("counter/")}}) // as ebb dev does
	check(t, err)
	if got := output(t, l.against(t, c, "http://", l.example...)); got != want {
		t.Errorf("the example printed:\n%s", got)
	}
}

// posting puts an invoice, and adds to an account.
type posting struct {
	Tag     string `json:"tag"`
	Invoice string `json:"invoice"`
	Value   string `json:"value"`
	Account string `json:"account"`
	Amount  int64  `json:"amount,string"`
}

const goodInvoices, badInvoices, payments, accounts = 2000, 1000, 525, 200

// postings returns good and bad invoices mixed together, and then the payments of some, and how many of those are of bad ones.
func postings(prefix string) (phases [2][]posting, paidBad int) {
	random := rand.New(rand.NewPCG(1, 2))
	for i, n := range random.Perm(goodInvoices + badInvoices) {
		p := posting{"v1/issue", fmt.Sprint(prefix, "invoice/", i), "open", fmt.Sprint(prefix, "account/", random.IntN(accounts)), 1 + random.Int64N(100)}
		if n < badInvoices {
			p.Tag, p.Amount = "v2/issue", 100*p.Amount
		}
		phases[0] = append(phases[0], p)
	}
	for _, i := range random.Perm(len(phases[0]))[:payments] {
		p := phases[0][i]
		if phases[1] = append(phases[1], posting{"v2/pay", p.Invoice, "paid", p.Account, -p.Amount}); p.Tag == "v2/issue" {
			paidBad++
		}
	}
	return phases, paidBad
}

// incident has Go and the other client make the same postings. Both repairs must take back every bad invoice that is unpaid.
func (l language) incident(t *testing.T) {
	c, db := start(t)
	ours, paidBad := postings("ours/")
	for _, phase := range ours {
		var running errgroup.Group
		running.SetLimit(32)
		for _, p := range phase {
			running.Go(func() error {
				_, err := db.Txn(t.Context(), client.Txn{Tag: p.Tag, Then: []client.Write{client.Put([]byte(p.Invoice), []byte(p.Value)), client.Add([]byte(p.Account), p.Amount)}})
				return err
			})
		}
		check(t, running.Wait())
	}
	repair, err := db.Rewind(t.Context(), client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("ours/"))}, NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"v2/issue"}}})
	check(t, err)

	theirs, _ := postings("theirs/")
	input, err := json.Marshal(theirs)
	check(t, err)
	cmd := l.against(t, c, "http://", append(l.driver, "incident")...)
	cmd.Stdin = bytes.NewReader(input)
	got, inGo, want := output(t, cmd), fmt.Sprintln(repair.Account.Undone, repair.Account.Kept, repair.Account.Discarded), fmt.Sprintln(badInvoices-paidBad, paidBad, 0)
	if t.Log("taken back, kept and discarded:", got); got != want || inGo != want {
		t.Errorf("the client's repair came to %q, and Go's to %q; want %q", got, inGo, want)
	}
	books := func(prefix string) (listed string) {
		for row, err := range db.Scan(t.Context(), []client.Span{client.Prefix([]byte(prefix))}, client.ScanOptions{}).All() {
			check(t, err)
			listed += fmt.Sprintf("%s %s\n", row.Key[len(prefix):], row.Value)
		}
		return listed
	}
	if books("ours/") != books("theirs/") {
		t.Error("the two ledgers differ after their repairs")
	}
}

// rollingRestart stops each node in turn, and then kills each, under calls of which none may fail or apply twice.
func (l language) rollingRestart(t *testing.T) {
	c, db := start(t)
	cmd := l.against(t, c, "http://", append(l.driver, "load")...)
	stdin, err := cmd.StdinPipe()
	check(t, err)
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	var rounds atomic.Int64
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			rounds.Add(1)
		}
	}()
	awaitProgress := func() {
		for enough := rounds.Load() + 50; rounds.Load() < enough; {
			select {
			case <-ended:
				t.Fatal("a call failed:", cmd.Wait())
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	for _, stop := range []func(int){c.Terminate, c.Kill} {
		for node := range c.Endpoints() {
			awaitProgress()
			stop(node)
			check(t, c.Restart(node))
			check(t, c.AwaitReady(t.Context(), node))
		}
	}
	awaitProgress()
	check(t, stdin.Close())
	<-ended
	check(t, cmd.Wait())
	total, err := db.Get(t.Context(), []byte("total"))
	if t.Log(rounds.Load(), "rounds"); err != nil || string(total.Value) != fmt.Sprint(rounds.Load()) {
		t.Errorf("%d adds were acknowledged, and the total is %s (%v)", rounds.Load(), total.Value, err)
	}
}
