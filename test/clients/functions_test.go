//go:build clients

package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ebbkv/ebb/client"
)

// function describes a transaction function to a driver.
type function struct {
	Key string `json:"key,omitzero"`
	// Reads are made in turn. One that ends in a slash is a scan.
	Reads []string `json:"reads"`
	// Unless is a key that makes the function raise an error if it has been read, and has a value.
	Unless string `json:"unless"`
	// Writes has "" for a deletion. A function that has any also puts all that it has seen at Receipt.
	Writes  map[string]string `json:"writes,omitzero"`
	Receipt string            `json:"receipt"`
	// Txn, if set, is sent in place of all those.
	Txn json.RawMessage `json:"txn,omitzero"`
}

// ending is what a driver says of a function.
type ending struct {
	// How is "returned", "raised", "key_reused", or the outcome of another error.
	How string
	// Seen has what each read gave: the keys that have values, with those.
	Seen []map[string]string
}

// functionRunner starts a driver that runs one function at a time, and never goes round its endpoints.
func (l language) functionRunner(t *testing.T, urls []string) func(function) ending {
	call := l.drive(t, "functions", "EBB_URLS="+strings.Join(urls, ","))
	return func(f function) (e ending) {
		line, _ := json.Marshal(f)
		if answer := call(string(line)); json.Unmarshal([]byte(answer), &e) != nil {
			t.Errorf("%s gave %s", line, answer)
		}
		return e
	}
}

// delayingProxies returns the URLs of a proxy for each node. If hold gives a function for a transaction's request, the client's
// connection is cut, and the request is delivered once that function has returned. held waits for all such deliveries.
func delayingProxies(t *testing.T, nodes []string, hold func() (wait func())) (urls []string, held *sync.WaitGroup) {
	held = new(sync.WaitGroup)
	for _, node := range nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, err := io.ReadAll(r.Body)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			late := r.Clone(context.Background())
			late.Body = io.NopCloser(bytes.NewReader(body))
			if r.URL.Path == "/v1/timestamp" && r.URL.RawQuery == "of=now" {
				answerAhead(w, late, proxy)
				return
			}
			if r.URL.Path == "/v1/txn" {
				if wait := hold(); wait != nil {
					held.Go(func() {
						wait()
						proxy.ServeHTTP(httptest.NewRecorder(), late)
					})
					panic(http.ErrAbortHandler)
				}
			}
			proxy.ServeHTTP(w, late)
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls, held
}

// answerAhead gives a later time for now than the node has. Now is only promised to be at or above every acknowledged write.
func answerAhead(w http.ResponseWriter, r *http.Request, node http.Handler) {
	got, now := httptest.NewRecorder(), answer{}
	if node.ServeHTTP(got, r); json.Unmarshal(got.Body.Bytes(), &now) != nil || now.At == 0 {
		panic(http.ErrAbortHandler)
	}
	_, _ = fmt.Fprintf(w, "{\"at\":\"%d\"}\n", int64(now.At.Add(100*time.Millisecond)))
}

// heldCommit delivers the first try of a call only after the call has failed, and what made it fail has been put right.
func (l language) heldCommit(t *testing.T) {
	c, db := start(t)
	const pay = `{"if":[{"absent":"seat"}],"then":[{"put":"booked","value":"1"}],"forget_failure":true}`
	for want, f := range map[string]function{
		"raised":  {Key: "1", Reads: []string{"seat"}, Unless: "seat", Writes: map[string]string{"seat": "ada"}, Receipt: "booked"},
		"unknown": {Key: "2", Txn: json.RawMessage(pay)},
	} {
		var first atomic.Bool
		failed := make(chan struct{})
		urls, held := delayingProxies(t, c.Endpoints(), func() func() {
			if first.Swap(true) {
				return nil
			}
			if _, err := db.Put(t.Context(), []byte("seat"), []byte("bob")); err != nil {
				t.Error(err)
			}
			return func() { <-failed }
		})
		got := l.functionRunner(t, urls)(f).How
		_, err := db.Delete(t.Context(), []byte("seat"))
		close(failed)
		check(t, err)
		held.Wait()
		booked, _, err := db.GetMany(t.Context(), [][]byte{[]byte("booked")}, client.Current)
		if check(t, err); got != want || got == "raised" && booked[0].Exists {
			t.Errorf("the call ended as %q, and its first try then wrote %q; want %q", got, booked[0].Value, want)
		}
		_, err = db.Delete(t.Context(), []byte("booked"))
		check(t, err)
	}
}

// registers are the keys of the random functions. Each prefix lies in two ranges.
var registers = [...]string{"ours/a", "ours/b", "ours/c", "theirs/a", "theirs/b", "theirs/c"}

func randomFunction(random *rand.Rand, worker, n int) function {
	register := func() string { return registers[random.IntN(len(registers))] }
	f := function{Receipt: fmt.Sprintf("receipt/%d/%d", worker, n)}
	for range 1 + random.IntN(4) {
		read := register()
		if random.IntN(3) == 0 {
			read = read[:len(read)-1]
		}
		f.Reads = append(f.Reads, read)
	}
	if random.IntN(3) == 0 {
		f.Unless = register()
	}
	if random.IntN(2) == 0 {
		f.Writes = map[string]string{register(): f.Receipt, register(): []string{"", f.Receipt}[random.IntN(2)]}
		if random.IntN(2) == 0 {
			f.Key = fmt.Sprint("message-", n) // which other workers have too
		}
	}
	return f
}

// called is a function, how it ended, and when.
type called struct {
	function
	ending
	began, ended int64
}

// step runs a function on the registers' values, and reports whether it would have seen what it did.
func (c called) step(state [len(registers)]string) (bool, any) {
	for i, seen := range c.Seen {
		want := map[string]string{}
		for k, key := range registers {
			if state[k] != "" && strings.HasPrefix(key, c.Reads[i]) {
				want[key] = state[k]
			}
		}
		if !maps.Equal(seen, want) {
			return false, state
		}
	}
	for k, key := range registers {
		if value, written := c.Writes[key]; written && c.How != "raised" {
			state[k] = value
		}
	}
	return true, state
}

// serialOrder runs random functions in several processes, over links that deliver some transactions late. Every result and
// every error that a function raised must fit one order that agrees with real time. Receipts show which calls committed.
func (l language) serialOrder(t *testing.T) {
	const workers, each = 6, 100
	c, db := start(t)
	urls, held := delayingProxies(t, c.Endpoints(), func() func() {
		if rand.IntN(8) > 0 {
			return nil
		}
		return func() { time.Sleep(rand.N(200 * time.Millisecond)) }
	})
	calls, origin := make([]called, workers*each), time.Now()
	var working sync.WaitGroup
	for worker := range workers {
		run, random := l.functionRunner(t, urls), rand.New(rand.NewPCG(1, uint64(worker)))
		working.Go(func() {
			for n := range each {
				f, began := randomFunction(random, worker, n), time.Since(origin)
				calls[worker*each+n] = called{f, run(f), int64(began), int64(time.Since(origin))}
			}
		})
	}
	working.Wait()
	held.Wait()

	receipts := map[string][]map[string]string{}
	for row, err := range db.Scan(t.Context(), []client.Span{client.Prefix([]byte("receipt/"))}, client.ScanOptions{}).All() {
		check(t, err)
		var seen []map[string]string
		check(t, json.Unmarshal(row.Value, &seen))
		receipts[string(row.Key)] = seen
	}
	history := judgeEndings(t, calls, receipts)
	model := porcupine.Model{
		Init: func() any { return [len(registers)]string{} },
		Step: func(state, call, _ any) (bool, any) { return call.(called).step(state.([len(registers)]string)) },
	}
	if !porcupine.CheckOperations(model, history) {
		t.Error("the calls have no serial order")
		for _, c := range calls {
			t.Logf("%+v", c)
		}
	}
}

// judgeEndings compares how calls ended with their receipts, and returns those that must have a place in the order.
func judgeEndings(t *testing.T, calls []called, receipts map[string][]map[string]string) (history []porcupine.Operation) {
	users, counts := map[string]called{}, map[string]int{}
	for _, c := range calls {
		seen, committed := receipts[c.Receipt]
		switch counts[c.How]++; {
		case c.How == "unknown" && committed:
			c.Seen, c.ended = seen, math.MaxInt64
		case committed != (c.How == "returned" && c.Writes != nil), committed && fmt.Sprint(seen) != fmt.Sprint(c.Seen):
			t.Errorf("%+v has the receipt %v", c, seen)
		}
		if committed && c.Key != "" {
			if other, used := users[c.Key]; used {
				t.Errorf("both %+v and %+v committed", other, c)
			}
			users[c.Key] = c
		}
		if committed || c.How == "returned" || c.How == "raised" {
			history = append(history, porcupine.Operation{Input: c, Call: c.began, Return: c.ended})
		}
	}
	for _, c := range calls {
		if first, used := users[c.Key]; c.How == "key_reused" && !used || c.How == "raised" && used && first.ended < c.began {
			t.Errorf("%+v has the key of %+v", c, first)
		}
	}
	if t.Log(counts); len(receipts) == 0 || counts["raised"] == 0 {
		t.Error("no function has committed, or none has raised its error")
	}
	return history
}
