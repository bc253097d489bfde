//go:build integration

package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/transport"
)

// startSecure starts one node with certificates. The shell is root's.
func startSecure(t *testing.T) *shell {
	t.Helper()
	s := newShell(t)
	s.run("ebb certs --dir certs")
	certs := filepath.Join(s.dir, "certs")
	trust, err := transport.ClientTLS(filepath.Join(certs, "ca.crt"))
	if err != nil {
		t.Fatal(err)
	}
	token, err := os.ReadFile(filepath.Join(certs, "root.token"))
	if err != nil {
		t.Fatal(err)
	}
	s.use(devtest.Start(t, devcluster.Options{
		Nodes: 1, Admin: transport.Config{TLS: trust, Token: strings.TrimSpace(string(token))},
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, "node")} },
	}).Endpoints()...)
	s.env = append(s.env, "EBB_CA=certs/ca.crt", "EBB_TOKEN_FILE=certs/root.token")
	return s
}

func TestRecordHidesKeysLeftOutsideTheRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history --prefix a/")
	s.run("ebb put a/1 x --tag bad; ebb rewind --prefix a/ --only-tag bad --leave secret/ --yes")
	s.run("ebb rewinds 1").says("secret/")
	if said := s.run("ebb rewinds 1 --token-file token; ebb rewinds --json --token-file token").stdout; strings.Contains(said, "secret") {
		t.Errorf("the user is shown:\n%s", said)
	}
	s.run("ebb rewinds 1 --token-file token").says("keys that you may not see")
	if said := s.run("ebb rewinds 1 --changes --token-file token 2>&1").stdout; strings.Contains(said, "only part") {
		t.Errorf("a whole list is called partial:\n%s", said)
	}
	s.run("ebb users grant u rewind --prefix a/; ebb undo 1 --yes --token-file token; ebb get a/1")
}

func TestNoOfferDropsHiddenLeftKeys(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history,rewind --prefix a/")
	s.run("ebb txn --tag bad put a/1 x put secret/n 1; ebb put a/1 paid; ebb rewind --prefix a/ --only-tag bad --leave secret/ --yes")
	s.run("ebb rewinds 1").says("Take back those that stay too")
	if said := s.run("ebb rewinds 1 --token-file token").stdout; strings.Contains(said, "ebb rewind ") {
		t.Errorf("the user is offered:\n%s", said)
	}
	s.run("ebb rewinds --token-file token").says("leaving keys that you may not see")
}

// The pin of a long list is widened, here over the keys between the user's two prefixes.
func TestAWidenedPinIsRenewedWithinTheRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history --prefix a/ --prefix c/")
	s.run("seq -f a/%%.0f 151 >keys; seq -f c/%%.0f 151 >>keys; ebb pin add p --keys-from keys --for 1h --token-file token")
	s.run("ebb pin add p --for 7d --token-file token; ebb pin release p --token-file token")
}

func TestPinIsNotExtendedOverARevokedRight(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history --prefix a/ --prefix b/")
	s.run("ebb pin add both --prefix a/ --prefix b/ --for 1h --token-file token; ebb pin add kept --prefix b/ --for 1h --token-file token")
	s.run("ebb users revoke u history --prefix a/")
	s.run("! ebb pin add both --prefix b/ --for 7d --token-file token 2>&1").says("you cannot extend it")
	s.run("ebb pin add kept --prefix b/ --for 7d --token-file token; ebb pin release both --token-file token")
}

func TestPartOfAListedRewindIsShownAsPart(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history --prefix a/")
	before := s.now()
	s.run("ebb put a/100002 bad; ebb put a/100003 paid; seq -f a/%%.0f 100000 2 300002 >keys; echo b/1 >>keys")
	s.run("ebb rewind --keys-from keys --to %s --yes --timeout 1m", before)
	if said := s.run("ebb rewinds 1 --changes --token-file token").says("a/100002", "only part of the list").stdout; strings.Contains(said, "a/100003") {
		t.Errorf("a key that was not rewound is listed:\n%s", said)
	}
}

func TestAPinAtAnothersListedRewindTakesInNoOtherKeys(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u history --prefix a/1")
	before := s.now()
	s.run("ebb put a/100002 bad; seq -f a/%%.0f 100000 2 300002 >keys")
	at := s.run("ebb rewind --keys-from keys --to %s --yes --timeout 1m --json | tail -1", before).field("at")
	s.run("ebb pin add mine --key a/100002 --at %s --token-file token", at).says("Pinned key a/100002")
}

// undoListPinnedBy has root rewind a long list, and a user with some rights pin each of its keys at the commit.
// It returns the refusal of the undo past the window, if any.
func undoListPinnedBy(t *testing.T, rights string) error {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u %s", rights)
	before := s.now()
	s.run("ebb put a/100002 paid; seq -f a/%%.0f 100000 2 300002 >keys; split -n l/2 keys half")
	at := s.run("ebb rewind --keys-from keys --to %s --yes --timeout 1m --json | tail -1", before).field("at")
	s.run("for half in half*; do ebb pin add $half --keys-from $half --at %s --token-file token; done", at)
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	if said := s.run("ebb undo 1 --yes --timeout 1m 2>&1 || true").stdout; strings.Contains(said, "older than") {
		return errors.New(said)
	}
	s.run("ebb get a/100002").prints("paid\n")
	return nil
}

func TestAdministratorsPinsKeepTheUndoOfAListedRewind(t *testing.T) {
	if err := undoListPinnedBy(t, "admin --prefix a/"); err != nil {
		t.Error(err)
	}
}

func TestAnothersPinsKeepTheUndoOfAListedRewind(t *testing.T) {
	if err := undoListPinnedBy(t, "history --prefix a/"); err != nil {
		t.Error(err)
	}
}

func TestPinsWithoutARightBetweenTheKeysLoseTheUndoOfAListedRewind(t *testing.T) {
	knownbug.Shows(t, "older than", undoListPinnedBy(t, "history --prefix a/1 --prefix a/2 --prefix a/300000 --prefix a/300002"))
}

func TestScanOfManySpansIsPinnedWithinTheRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u read --prefix a/ --prefix c/")
	s.run(`v=$(head -c 2000000 /dev/zero | tr '\0' x); for k in {a,c}/{10..49}; do echo key $k >>spans; echo $k,$v; done | sed '1i key,value' | ebb import --timeout 1m`)
	s.run(`ebb export --spans-from spans --token-file token --timeout 1m |
		{ until ebb pin --json | grep -q scan/; do test $SECONDS -lt 60 || exit 1; sleep 0.2; done; cat >/dev/null; }`)
}

func TestAQuotedPrefixIsGrantedAndRevoked(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u")
	s.run(`ebb users grant u read --quoted --prefix '"a\x2f"'`)
	s.run("ebb users revoke u read --prefix a/")
	s.exits(2, `ebb users grant u read --quoted --prefix '""'`).says("--prefix is empty")
}

func TestImportsRewindKeepsWithinItsUsersRights(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u write,history,rewind --prefix account/ --prefix audit/ $(seq -f '--prefix t%%.0f/' 30); ebb split x")
	s.run("(echo key,value; echo account/1,x; echo audit/1,x; seq -f t%%.0f/1,x 30) >rows")
	takeBack := func(rewind string) {
		t.Helper()
		s.run("ebb get account/1; %s --no-counters --yes", rewind)
		s.run("ebb scan --all --count --json").has("count", "0")
	}
	takeBack(s.run("ebb import rows --token-file token --json").field("rewind"))
	takeBack(s.run("cat rows | ebb import --token-file token --json").field("rewind"))

	// The first wave is written, and the import then ends at a key that is not the user's.
	// Waves are written side by side unless they share a key, so the last repeats one of the first's.
	s.run("(%s; echo account/1,x; echo audit/1,x; echo z,x) >denied", manyRows)
	for _, line := range []string{"ebb import denied --allow-repeats --token-file token", "ebb import --allow-repeats --token-file token < <(cat denied)"} {
		takeBack(s.exits(7, "%s", line).says("within the keys that you may write now").suggested("ebb rewind"))
	}

	s.run("ebb users grant u write --all")
	takeBack(s.run("ebb import rows --token-file token --json").field("rewind"))
}

func TestImportsRewindTakesInRightsGrantedMeanwhile(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u write,history,rewind --prefix account/; %s >rows", manyRows)
	rewind := s.run(`{ cat rows; ebb users grant u write,history,rewind --all >&2; echo z,x; } | ebb import --token-file token --json`).field("rewind")
	s.run("ebb get z; %s --no-counters --yes", rewind)
	s.run("ebb scan --all --count --json").has("count", "0")
}
