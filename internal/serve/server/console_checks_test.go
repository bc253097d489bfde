//go:build integration

package server_test

import (
	"fmt"
	"html"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/ui/console"
)

func wantNoText(t *testing.T, page, text string) {
	t.Helper()
	if strings.Contains(page, text) {
		t.Fatalf("the page has %q:\n%s", text, page)
	}
}

// linkTo returns the request for the first link on a page whose text starts with some words.
func linkTo(t *testing.T, page, words string) string {
	t.Helper()
	found := regexp.MustCompile(`href="` + console.Path + `([^"]*)"[^>]*>` + regexp.QuoteMeta(words)).FindStringSubmatch(page)
	if found == nil {
		t.Fatalf("the page has no link %q:\n%s", words, page)
	}
	return "GET " + html.UnescapeString(found[1])
}

func (b *browser) write(t *testing.T, tag string, keysAndValues ...string) {
	t.Helper()
	txn := client.Txn{Tag: tag}
	for i := 0; i < len(keysAndValues); i += 2 {
		txn.Then = append(txn.Then, client.Put([]byte(keysAndValues[i]), []byte(keysAndValues[i+1])))
	}
	_, err := b.root.Txn(t.Context(), txn)
	check(t, err)
}

func (b *browser) awaitCheck(t *testing.T, name string, ready func(client.Check) bool) client.Check {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		c, err := client.ChecksOf(b.root).Get(t.Context(), name)
		if err == nil && ready(c) {
			return c
		} else if time.Now().After(deadline) {
			t.Fatalf("the check is %+v: %v", c, err)
		}
	}
}

var docs = []client.Span{client.Prefix([]byte("doc/"))}

func TestConsoleRepairsOnlyAChecksBreaksWithinTheUsersKeys(t *testing.T) {
	b := startConsole(t, userWith("support", "doc/", client.CanReadHistory, client.CanRewind, client.CanWrite))
	var good, bad []string
	for i := range 51 {
		good, bad = append(good, fmt.Sprintf("doc/%02d", i), `{"n":1}`), append(bad, fmt.Sprintf("doc/%02d", i), `{"n":0}`)
	}
	b.write(t, "", good...)
	_, err := client.ChecksOf(b.root).Add(t.Context(), client.CheckSettings{Name: "n", Spans: docs, Require: "value.n > 0"})
	check(t, err)
	b.write(t, "pay", bad...)
	b.write(t, "pay", "doc/paid", `{"n":2}`)
	b.awaitCheck(t, "n", func(c client.Check) bool { return c.Breaks == 51 })

	page := b.visit(t, "support", "GET checks?name=n")
	wantNoText(t, page, "Remove this check")
	wantText(t, b.visit(t, "support", linkTo(t, page, "Next page")), "doc/50 fails")
	wantText(t, b.visit(t, "support", linkTo(t, page, "<bdi>doc/00 fails")), "History")
	wantText(t, b.visit(t, "support", linkTo(t, page, "<small")), "doc/00")
	preview := b.visit(t, "support", linkTo(t, page, "Preview a repair"))
	wantText(t, preview, "this fixes 1 chosen transaction")
	b.visit(t, "support", confirmation(preview, "doc/"))
	_, err = b.root.WaitRewind(t.Context(), 1, nil)
	check(t, err)
	wantText(t, b.visit(t, "support", "GET totals?prefix=doc/&sum=value.n"), "53")
	wantText(t, b.visit(t, "support", "GET rewinds/1"), "It can be undone until")
	wantText(t, b.visit(t, "support", "GET rewind?undo=1"), "Undo fix")
}

func TestConsolePreviewsTheFreezeThatACheckWillHave(t *testing.T) {
	b := startConsole(t)
	b.write(t, "", "doc/1", "5", "sum/2", "5")
	const sum = "GET checks/new?name=books&how=sum&freezeafter=1&term=doc/&amount=value&term=sum/&amount=-value"
	wantText(t, b.visit(t, auth.Root, sum), "It freezes: a tag after 1 break")
	wantText(t, b.visit(t, auth.Root, sum+"&group=key.substring(4)&group=key.substring(4)"), "It freezes: never")
	wantText(t, b.visit(t, auth.Root, sum+"*2"), "It freezes: never")

	const rows = "GET checks/new?name=n&how=rows&prefix=doc/&require=true"
	stale := confirmation(b.visit(t, auth.Root, rows), "n")
	_, err := client.ChecksOf(b.root).Add(t.Context(), client.CheckSettings{Name: "n", Spans: docs, Require: "true", FreezeAfter: 3, FreezeFor: 10 * time.Minute})
	check(t, err)
	wantText(t, b.visit(t, auth.Root, stale), "since the preview")
	wantText(t, b.visit(t, auth.Root, rows), "It now freezes: a tag after 3 breaks")
	wantNoText(t, b.visit(t, auth.Root, rows+"||false"), "card confirm")
	b.visit(t, auth.Root, confirmation(b.visit(t, auth.Root, rows+"&freezeafter=5"), "n"))
	if c := b.awaitCheck(t, "n", func(client.Check) bool { return true }); c.FreezeAfter != 5 || c.FreezeFor != 10*time.Minute {
		t.Fatalf("the check is %+v", c)
	}
}

func TestConsoleSaysThatAComputedFixHasRunAndTellsPlansApartByOld(t *testing.T) {
	b := startConsole(t)
	var plans [2]string
	for i := range plans {
		b.write(t, "", "doc/1", fmt.Sprintf(`{"n":%d}`, i+1))
		now, err := b.root.Now(t.Context())
		check(t, err)
		plans[i] = "GET fix?prefix=doc/&how=set&set=n%3Dvalue.n%2Bold.n&old=" + now.String()
	}
	forms := []string{confirmation(b.visit(t, auth.Root, plans[0]), "doc/"), confirmation(b.visit(t, auth.Root, plans[1]), "doc/")}
	for i, form := range forms {
		b.visit(t, auth.Root, form)
		_, err := b.root.WaitRewind(t.Context(), uint64(i+1), nil)
		check(t, err)
	}
	back := b.visit(t, auth.Root, plans[0])
	wantText(t, back, "Fix 1</a> has run this plan already")
	wantNoText(t, back, "card confirm")
	b.visit(t, auth.Root, confirmation(b.visit(t, auth.Root, linkTo(t, back, "Run it a second time")), "doc/"))
	b.wantRewinds(t, 3)
}

func TestConsoleOffersAReaderOnlyWhatItMayDo(t *testing.T) {
	b := startConsole(t, userWith("reader", "doc/", client.CanRead))
	var rows []string
	for i := range 51 {
		rows = append(rows, fmt.Sprintf("doc/%02d", i), fmt.Sprintf(`{"n":%d}`, i))
	}
	b.write(t, "", rows...)
	wantText(t, b.visit(t, auth.Root, "POST indexes?name=by_n&over=doc/&on=value.n)"), `value="value.n)"`)
	wantText(t, b.visit(t, auth.Root, "POST indexes?name=by_n&over=doc/&on=value.n"), "Drop this index")
	wantNoText(t, b.visit(t, "reader", "GET lookup"), `method="post" action="/console/indexes`)
	for _, listing := range []string{"GET lookup?index=by_n", "GET data?prefix=doc/"} {
		wantText(t, b.visit(t, "reader", linkTo(t, b.visit(t, "reader", listing), "Next page")), "doc/50")
	}
}
