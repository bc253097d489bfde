//go:build integration

package server_test

import (
	"fmt"
	"html"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/ui/console"
)

func TestConsoleShowsAFixAndOffersItsUndo(t *testing.T) {
	b := startConsole(t)
	_, err := b.root.Put(t.Context(), []byte("doc/1"), []byte(`{"n":1}`))
	check(t, err)
	_, err = b.root.Fixes().Run(t.Context(), client.FixPlan{Spans: []client.Span{client.Prefix([]byte("doc/"))}, Set: &client.Set{Assignments: []string{`n="<b>"`}}})
	check(t, err)
	wantText(t, b.visit(t, auth.Root, "GET rewinds"), "Fix 1")
	for _, want := range []string{"It changed 1 row", "&lt;b&gt;", "Undo…"} {
		wantText(t, b.visit(t, auth.Root, "GET rewinds/1"), want)
	}
	wantText(t, b.visit(t, auth.Root, "GET rewind?undo=1"), "puts back the one transaction")
}

var (
	hiddenInput  = regexp.MustCompile(`<input type="hidden" name="([^"]*)" value="([^"]*)">`)
	savedPreview = regexp.MustCompile(`This is preview <code>([^<]*)</code>`)
)

// confirmation returns the request that confirms the preview on a page.
func confirmation(page, phrase string) string {
	_, form, _ := strings.Cut(page, `class="card confirm" method="post" action="/console/`)
	path, _, _ := strings.Cut(form, `"`)
	fields := url.Values{"reason": {"why"}, "confirm": {phrase}}
	for _, input := range hiddenInput.FindAllStringSubmatch(form, -1) {
		fields.Add(input[1], html.UnescapeString(input[2]))
	}
	return "POST " + path + "?" + fields.Encode()
}

func TestConsoleStartsOneJobForAPlanAndThenLeadsToIt(t *testing.T) {
	b := startConsole(t)
	for i, plan := range []string{"fix?how=set&set=n%3D2", "fix?how=revert&tag=bad", "rewind?tag=bad", "rewind?at=T"} {
		prefix, id := fmt.Sprintf("doc%d/", i), uint64(i+1)
		_, err := b.root.Txn(t.Context(), client.Txn{Tag: "bad", Then: []client.Write{client.Put([]byte(prefix+"1"), []byte(`{"n":1}`))}})
		check(t, err)
		var pages [4]string
		for tab := range pages {
			pages[tab] = b.visit(t, auth.Root, "GET "+plan+"&prefix="+prefix)
		}
		saved := savedPreview.FindStringSubmatch(pages[0])
		if saved == nil {
			t.Fatalf("%s was not saved:\n%s", plan, pages[0])
		}
		data, commit := "GET data?after="+saved[1], "GET rewind?preview="+saved[1]
		wantText(t, b.visit(t, auth.Root, data), "Commit this preview…")
		wantText(t, b.visit(t, auth.Root, commit), "card confirm")

		var tabs sync.WaitGroup
		for _, page := range pages {
			tabs.Go(func() { b.visit(t, auth.Root, confirmation(page, prefix)) })
		}
		tabs.Wait()
		b.wantRewinds(t, i+1)
		_, err = b.root.WaitRewind(t.Context(), id, nil)
		check(t, err)
		wantText(t, b.visit(t, auth.Root, data), "See the repair that carries it out")
		wantText(t, b.visit(t, auth.Root, commit), "Undo…")
	}
}

// The user may not see the newest job, which the starts are conditional on.
func TestConsolesOfAllNodesStartOneFix(t *testing.T) {
	b := startConsole(t, userWith("support", "doc/", client.CanReadHistory, client.CanRewind, client.CanWrite))
	_, err := b.root.Put(t.Context(), []byte("doc/1"), []byte(`{"n":1}`))
	check(t, err)
	b.visit(t, auth.Root, startRewind)
	var consoles []browser
	var forms []string
	for _, endpoint := range slices.Repeat(b.endpoints, 2) {
		at := *b
		at.url = "https://" + endpoint + console.Path
		consoles, forms = append(consoles, at), append(forms, confirmation(at.visit(t, "support", "GET fix?how=set&set=n%3Dvalue.n%2B1&prefix=doc/"), "doc/"))
	}
	var tabs sync.WaitGroup
	for i, at := range consoles {
		tabs.Go(func() { wantText(t, at.visit(t, "support", forms[i]), "Fix ") })
	}
	tabs.Wait()
	b.wantRewinds(t, 2)
}

func TestConsolePreviewRefusesWhatItsDeclarationWould(t *testing.T) {
	b := startConsole(t)
	_, err := b.root.Put(t.Context(), []byte("doc/1"), []byte(`{"n":1}`))
	check(t, err)
	const sum = "GET checks/new?name=books&how=sum&term=doc/&amount=value.n&group="
	for _, test := range []struct {
		request, want string
		offered       bool
	}{
		{"GET counters?counter=doc/", "holds no whole number", false},
		{sum + "value.(", "value.(", false},
		{sum + "value.n&term=a/&amount=1&group=", "only one has a group", false},
		{sum + "value.account", "could not be judged", true},
		{sum + "value.n", "adds up to 1 now", true},
	} {
		if page := b.visit(t, auth.Root, test.request); !strings.Contains(page, test.want) || strings.Contains(page, "card confirm") != test.offered {
			t.Errorf("%s, which should say %q:\n%s", test.request, test.want, page)
		}
	}
}
