package console

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func TestAPreviewsHeadingAndButtonSayThatTheyEstimate(t *testing.T) {
	for changed, wants := range map[uint64][]string{
		500: {"this changes about 500 keys</h2>", "Rewind about 500 keys</button>"},
		0:   {"this changes about 0 keys</h2>", "Rewind 900 writes</button>"}, // a sample does not show that no key changes
	} {
		p := new(client.Preview)
		p.Estimated, p.Total.Changed, p.Total.Discarded = true, changed, 900
		var page strings.Builder
		if err := templates.ExecuteTemplate(&page, "preview", previewed{Preview: p, Extent: view.Extent(p), Back: new(moment), AsOf: new(moment), Allowed: true}); err != nil {
			t.Fatal(err)
		}
		for _, want := range wants {
			if !strings.Contains(page.String(), want) {
				t.Errorf("the page lacks %q:\n%s", want, &page)
			}
		}
	}
}
