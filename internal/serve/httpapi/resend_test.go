//go:build integration

package httpapi_test

import (
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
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

func TestKeyOfATransactionWithoutWritesIsRemembered(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	const check = `{"if":[{"exists":"paid"}]}`
	a.want(a.do("POST", "/v1/txn", check, "Idempotency-Key: k"), http.StatusPreconditionFailed)
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"paid","value":""}]}`), http.StatusOK)
	a.want(a.do("POST", "/v1/txn", check, "Idempotency-Key: k"), http.StatusPreconditionFailed, `"replayed":true`)
	a.want(a.do("POST", "/v1/txn", `{"then":[{"delete":"paid"}]}`, "Idempotency-Key: k"), http.StatusUnprocessableEntity, `"succeeded":false`)
	a.want(a.do("POST", "/v1/txn", check, "Idempotency-Key: other"), http.StatusOK)
}

func TestKeyIsKnownWhateverTheTransactionWrites(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	bill := func(number, key string) response {
		return a.do("POST", "/v1/txn", `{"then":[{"put":"invoice/`+number+`","value":"50"},{"add":"owed","amount":"50"}]}`, "Idempotency-Key: "+key)
	}
	first := bill("1", "message")
	a.want(first, http.StatusOK)
	a.want(bill("2", "message"), http.StatusUnprocessableEntity, `"code":"key_reused"`, `"first_use":{"at":`+member(first.body, "at")+`,"succeeded":true}`)
	a.want(bill("1", "message"), http.StatusOK, `"replayed":true`)
	a.want(a.do("GET", "/v1/get?key=owed", ""), http.StatusOK, `"value":"50"`)
	a.want(a.do("POST", "/v1/erasures", `{"spans":[{"start":"z"}],"reason":"test"}`), http.StatusOK)
	a.want(bill("3", "message"), http.StatusUnprocessableEntity, `"code":"key_reused"`)
}
