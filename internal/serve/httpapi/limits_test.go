//go:build integration

package httpapi_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestLargestRequestsPassAndLargerAreRefused(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1, NodeArgs: func(int) []string { return []string{"--memory", "512MiB"} }})
	puts := func(n, size int) string {
		value := base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{0xff}, size))
		var all []string
		for i := range n {
			all = append(all, fmt.Sprintf(`{"put":"k%05d","value":{"base64":"%s"}}`, i, value))
		}
		return `{"then":[` + strings.Join(all, ",") + `]}`
	}
	for _, body := range []string{puts(1, client.MaxValue+1), puts(6, client.MaxValue), puts(client.MaxTxnOps+1, 1), `{"then":[` + strings.Repeat("{},", 1<<20) + `{}]}`} {
		a.want(a.do("POST", "/v1/txn", body), http.StatusRequestEntityTooLarge, `"outcome":"not_applied"`)
	}
	a.want(a.do("POST", "/v1/txn", addOne, "Idempotency-Key: "+strings.Repeat("k", client.MaxIdempotencyKey+1)), http.StatusRequestEntityTooLarge)
	a.want(a.do("POST", "/v1/txn", "\ufeff"+puts(client.MaxTxnOps, 1)+"\r\n"), http.StatusOK)
	chunked, err := a.try(0, "POST", "/v1/txn", io.MultiReader(strings.NewReader(puts(4, client.MaxValue-len("k00000")))), "Idempotency-Key: large")
	check(t, err)
	a.want(chunked, http.StatusOK)
	a.want(a.do("POST", "/v1/get", `{"keys":[`+strings.Repeat(`"k00000",`, 1000)+`"k00001"]}`), http.StatusRequestEntityTooLarge)

	if rows, pages := a.list("/v1/scan?all=true&limit=100000"); len(rows) != client.MaxTxnOps || pages != 5 {
		t.Errorf("%d rows in %d pages", len(rows), pages)
	}
}

// The rows of a batch are transactions of their own, with one timestamp.
func TestPagesDivideTransactionsOfOneTimestamp(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	var writes []client.Write
	for key := range byte(26) {
		writes = append(writes, client.Put([]byte{'a' + key}, nil))
	}
	for range 2 {
		_, err := a.db.Batch(t.Context(), writes)
		check(t, err)
	}
	whole, _ := a.list("/v1/transactions?all=true")
	if paged, _ := a.list("/v1/transactions?all=true&limit=5"); len(whole) != 2*len(writes) || !reflect.DeepEqual(paged, whole) {
		t.Errorf("one page has %d transactions, and small ones have %d", len(whole), len(paged))
	}
}

func TestCopiesSentToAllNodesAtOnceApplyOnce(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 3})
	const keys, copies = 20, 6
	var answers [keys][copies]string
	var running sync.WaitGroup
	for key := range keys {
		for i := range copies {
			running.Go(func() {
				r, err := a.try(i, "POST", "/v1/txn", strings.NewReader(addOne), fmt.Sprint("Idempotency-Key: ", key))
				answers[key][i] = fmt.Sprint(strings.Replace(r.body, `,"replayed":true`, "", 1), err)
			})
		}
	}
	running.Wait()
	for _, all := range answers {
		for _, answer := range all {
			if answer != all[0] || !strings.HasPrefix(answer, `{"succeeded":true`) {
				t.Fatalf("one key got the answers %q", all)
			}
		}
	}
	a.want(a.do("GET", "/v1/get?key=invoice/total", ""), http.StatusOK, fmt.Sprintf(`"value":"%d"`, keys))
}

func TestWriteDatedBeforeARewindIsRefused(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	sent := a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK).Header.Get("Ebb-Time")
	a.want(a.do("POST", "/v1/rewinds", `{"spans":[{"all":true}],"to":"`+good+`"}`), http.StatusOK)
	refusal := a.want(a.do("POST", "/v1/txn", addOne, "Ebb-Sent: "+sent), http.StatusServiceUnavailable, `"outcome":"not_applied"`)
	a.want(a.do("POST", "/v1/txn", addOne, "Ebb-Sent: "+refusal.Header.Get("Ebb-Time")), http.StatusOK, `"value":"2"`)
}

func TestKeyOutlivesAShortRetention(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1, Settings: &pb.Settings{Retention: time.Second.Microseconds()}})
	r := a.want(a.do("POST", "/v1/txn", addOne, "Idempotency-Key: k"), http.StatusOK)
	for deadline := time.Now().Add(time.Minute); r.StatusCode == http.StatusOK && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		a.want(r, http.StatusOK, `"value":"1"`)
		r = a.do("POST", "/v1/txn", addOne, "Idempotency-Key: k")
	}
	a.want(r, http.StatusGone, `"outcome":"applied"`)
	a.want(a.do("GET", "/v1/get?key=account/ada", ""), http.StatusOK, `"value":"1"`)
}

func TestAgeCountsBackFromTheRequest(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	a.want(a.do("GET", "/v1/get?key=k&as_of=-1h", ""), http.StatusGone, "before this cluster existed")
}
