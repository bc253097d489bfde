//go:build integration

package main

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// An idempotency key is promised an hour, and with a shorter retention the purge comes first.
func TestResendAfterAnEarlyPurgeIsToldThatItMayHaveApplied(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	order := client.Txn{IdempotencyKey: "order", Then: []client.Write{client.Put([]byte("t/1/invoice"), nil), client.Put([]byte("u/sold"), nil)}}
	if _, err := db.Txn(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m; ebb settings --retention 2s --yes")
	s.eventually("ebb erasures --json | grep -q purged_at")
	if _, err := db.Txn(t.Context(), order); !errors.Is(err, client.ErrErased) || !errors.Is(err, client.ErrUnknownOutcome) {
		t.Errorf("the resend got %v", err)
	}
	answer, err := http.Post("http://"+cluster.Endpoints()[0]+"/v1/batch", "application/json",
		strings.NewReader(`{"calls":[{"idempotency_key":"order","txn":{"then":[{"put":"t/1/invoice","value":""},{"put":"u/sold","value":""}]}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if body, _ := io.ReadAll(answer.Body); !strings.Contains(string(body), `"code":"erased"`) || !strings.Contains(string(body), `"outcome":"unknown"`) {
		t.Errorf("the resend over HTTP got %s", body)
	}
	slices.Reverse(order.Then) // the receipts under this first key are all there
	if _, err := db.Txn(t.Context(), order); !errors.Is(err, client.ErrKeyReused) {
		t.Errorf("another transaction with the same key got %v", err)
	}
	order.IdempotencyKey = "another"
	if _, err := db.Txn(t.Context(), order); !errors.Is(err, client.ErrErased) || errors.Is(err, client.ErrUnknownOutcome) {
		t.Errorf("a new transaction got %v", err)
	}
}
