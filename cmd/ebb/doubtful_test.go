//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestDoubtfulTransactionsCanBeTakenBack(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"", "--json"} {
		s, _ := startCluster(t, "fee/", "invoice/")
		s.run("ebb txn --tag bad put invoice/1 900 add account/ada 900; ebb txn put invoice/2 20 add account/bob 20")
		s.run("ebb txn if-exists invoice/1 put fee/1 5; ebb txn if-exists invoice/2 put fee/2 5; ebb txn if-at-least account/ada 30 add account/ada -30")
		s.run("ebb rewind --all --only-tag bad --dry-run --doubtful").
			says("invoice/1 had to be there, and would have been absent", "account/ada had to be at least 30", "account/ada\trestored", "a get or a scan is not")
		s.run("ebb rewind --all --only-tag bad --yes; ebb rewinds 1 --doubtful %s > doubtful", format)
		s.run("ebb rewind --all --transactions-from doubtful --yes").says("all 2 chosen")
		s.run(everything).prints("account/bob=20 fee/2=5 invoice/2=20 ")
	}
}

func TestDoubtsKeepToTheUsersRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history,rewind --prefix a/")
	s.run("ebb put a/1 x --tag bad; ebb put secret/1 x --tag bad; ebb txn if-exists a/1 if-exists secret/1 put a/fee 5; ebb txn if-exists a/1 put secret/fee 5")
	listed := s.run("ebb rewind --prefix a/ --only-tag bad --dry-run --doubtful --token-file token 2>&1").says("put a/fee 5", `Only the prefix "a/" could be searched`)
	if strings.Contains(listed.stdout, "secret") {
		t.Errorf("the user is shown:\n%s", listed.stdout)
	}
}
