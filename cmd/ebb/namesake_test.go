//go:build integration

package main

import (
	"testing"
)

// asUser begins a call of curl with the token in a file. The path follows.
func asUser(file string) string {
	return `curl -sk --noproxy '*' -H "Authorization: Bearer $(cat ` + file + `)" -H 'Content-Type: application/json' https://$EBB_ENDPOINTS`
}

func TestNothingPassesToANewUserOfTheSameName(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add ada >ada; ebb users grant ada read,write,history,rewind --all; ebb put secret/1 x; ebb put own/1 good")
	before := s.now()
	add := asUser("ada") + `/v1/txn -H 'Idempotency-Key: first' -d '{"then":[{"add":"sum/1","amount":"1"}]}'`
	rewind := asUser("ada") + `/v1/rewinds -H 'Idempotency-Key: first' -d '{"spans":[{"prefix":"own/"}],"to":"` + before + `"}'`
	s.run("ebb --token-file ada feeds add export --prefix secret/; ebb --token-file ada pin add held --prefix secret/")
	s.run("ebb put secret/1 y; ebb put own/1 bad; %s; %s", add, rewind)
	preview := s.run("ebb --token-file ada rewind --prefix secret/ --to %s --dry-run --json", before).field("preview")

	s.run("ebb users remove ada; ebb users add ada >ada; for p in own/ sum/; do ebb users grant ada read,write,history,rewind --prefix $p; done")
	s.run("ebb --token-file ada feeds --json").prints("")
	s.exits(1, "ebb --token-file ada feeds remove export").says("another user")
	s.exits(1, "ebb --token-file ada pin release held").says("another user")
	s.run("ebb --token-file ada pin").lacks("secret/")
	s.exits(1, "ebb --token-file ada rewind --apply %s --yes", preview).lacks("secret/")
	s.run("ebb put own/1 worse; %s; %s; %s", add, add, rewind)
	s.run("ebb get sum/1").prints("2\n")
	s.run("ebb get own/1").prints("good\n")
}

func TestPreviewNamesNoErasedKeyBeyondItsUsersRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add ada >ada; ebb users grant ada history --prefix invoice/; ebb settings --always-leave outbox/")
	s.run("ebb put invoice/1 50 --tag bad; ebb erase --prefix outbox/secret/ --prefix invoice/gone/ --reason asked --yes")
	s.run("ebb --token-file ada rewind --prefix invoice/ --only-tag bad --dry-run").says("invoice/gone/").lacks("secret")
}

func TestFeedIsNamedOnlyToThoseWhoMayUseIt(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add ada >ada; ebb users grant ada history --prefix invoice/; ebb feeds add secret --all")
	s.run("ebb pin").says("secret")
	s.run("ebb --token-file ada pin").says("change-feed/").lacks("secret")
	s.run("%s/metrics", asUser("certs/root.token")).says(`ebb_cluster_feed_lag_seconds{feed="secret"}`)
	s.run("%s/metrics", asUser("ada")).says(`ebb_cluster_feed_lag_seconds{feed="#1"}`).lacks("secret")
}
