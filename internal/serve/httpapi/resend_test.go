//go:build integration

package httpapi_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestResendAfterAnErasureIsToldOfItsCommit(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	const total = `{"add":"revenue","amount":"1"}`
	cases := map[string]string{
		"put":    total + `,{"put":"tenant/invoice","value":"1"}`,
		"across": total + `,{"put":"a/invoice","value":"1"}`,
		"anchor": `{"put":"a/invoice","value":"1"},` + total,
		"sum":    total + `,{"add":"tenant/balance","amount":"1"}`,
	}
	send := func(key, writes string) response {
		return a.do("POST", "/v1/txn", `{"then":[`+writes+`]}`, "Idempotency-Key: "+key)
	}
	for key, writes := range cases {
		a.want(send(key, writes), http.StatusOK)
	}
	const declined = `{"if":[{"exists":"nobody"}],"then":[{"delete":"a/invoice"}]}`
	a.want(a.do("POST", "/v1/txn", declined, "Idempotency-Key: declined"), http.StatusPreconditionFailed)
	a.want(a.do("POST", "/v1/erasures", `{"spans":[{"prefix":"a/"},{"prefix":"tenant/"}],"reason":"test"}`), http.StatusOK)
	for key, writes := range cases {
		a.want(send(key, writes), http.StatusGone, `"code":"erased"`, `"outcome":"applied"`)
		a.want(send("new-"+key, writes), http.StatusGone, `"code":"erased"`, `"not_applied"`)
	}
	a.want(a.do("POST", "/v1/txn", declined, "Idempotency-Key: declined"), http.StatusPreconditionFailed)
	a.want(a.do("GET", "/v1/get?key=revenue", ""), http.StatusOK, `"value":"4"`)
}

// ranAgain returns an error if a request with a key that has been used ran as a new one.
func ranAgain(r response) error {
	if r.StatusCode == http.StatusOK && member(r.body, "replayed") == "" {
		return errors.New("it ran again")
	}
	return nil
}

func TestKeyOfATransactionWithoutWritesIsForgotten(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	const check = `{"if":[{"exists":"paid"}]}`
	a.want(a.do("POST", "/v1/txn", check, "Idempotency-Key: k"), http.StatusPreconditionFailed)
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"paid","value":""}]}`), http.StatusOK)
	knownbug.Shows(t, "ran again", ranAgain(a.do("POST", "/v1/txn", check, "Idempotency-Key: k")))
}

func TestKeyIsNotKnownUnderAnotherFirstWrite(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	a.want(a.do("POST", "/v1/txn", `{"then":[{"delete":"a"},{"add":"n","amount":"1"}]}`, "Idempotency-Key: k"), http.StatusOK)
	knownbug.Shows(t, "ran again", ranAgain(a.do("POST", "/v1/txn", `{"then":[{"add":"n","amount":"1"},{"delete":"a"}]}`, "Idempotency-Key: k")))
}
