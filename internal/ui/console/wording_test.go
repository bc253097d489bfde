package console

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func TestMessagesUseTheFormsWords(t *testing.T) {
	for message, want := range map[string]string{
		"2 transactions to be taken back also wrote outside the spans: widen the spans, leave those keys, or let the rewind cut them": "2 transactions to be taken back also wrote " +
			"other keys: add their prefixes, enter them under “But leave as it is”, or choose “Go key by key”, which cuts them",
		"run `ebb add <k> 1`, not `<b>`":                                 "run <code>ebb add &lt;k&gt; 1</code>, not `&lt;b&gt;`",
		"node 2: dial tcp 10.0.0.2:7100: connect: connection refused; x": "node 2: the node at 10.0.0.2:7100 does not answer; x",
	} {
		var page strings.Builder
		if err := templates.ExecuteTemplate(&page, "message", message); err != nil || page.String() != "<bdi>"+want+"</bdi>" {
			t.Errorf("%q is shown as %s, %v", message, &page, err)
		}
	}
}

func TestRecordsSayEachThingOnce(t *testing.T) {
	counter, invoices := client.Prefix([]byte("counter/")), client.Prefix([]byte("invoice/"))
	if got := view.NotLeft([]client.Span{counter, invoices}, []client.Span{counter}); view.AllSpans(got) != "prefix invoice/" {
		t.Errorf("the keys are %v", got)
	}
	if got := view.Phase(client.Rewind{Phase: client.Cancelled, Detail: "cancelled by ann"}); got != "cancelled by ann" {
		t.Errorf("the state is %q", got)
	}
	if got := plainState(`arming: waiting for range 3: range 3 ("a".."b") did not answer in time (node 1: dial tcp)`); !strings.HasPrefix(got, `arming: waiting for range 3 ("a".."b"), which does not answer.`) {
		t.Errorf("the state is %q", got)
	}
}
