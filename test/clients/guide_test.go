//go:build clients

package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// guidesDraft runs the Python program of the guide to incidents, as that says to.
func (l language) guidesDraft(t *testing.T) {
	t.Parallel()
	c, db := start(t)
	guide, err := os.ReadFile("../../docs/recovery.md")
	check(t, err)
	program := regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(guide)[1]
	check(t, os.WriteFile(filepath.Join(l.dir, "correct.py"), []byte(strings.ReplaceAll(string(program), "127.0.0.1:7100", c.Endpoints()[0])), 0o600))
	put := func(tag, key, value string) {
		_, err := db.WithTag(tag).Put(t.Context(), []byte(key), []byte(value))
		check(t, err)
	}
	const invoice = `{"tenant": "t1", "customer": "ada", "status": "%s", "net": 100, "tax": %d, "total": %d}`
	put("invoicer-v42", "invoice/t1/1", fmt.Sprintf(invoice, "open", 200, 300))
	put("invoicer-v42", "invoice/t1/2", fmt.Sprintf(invoice, "open", 200, 300))
	put("ledger", "posting/t1/1", `{"amount": 300}`)
	put("payments", "invoice/t1/1", fmt.Sprintf(invoice, "paid", 200, 300))
	put("payments", "balance/t1/ada", "0")

	output(t, l.against(t, c, "http://", "python3", "-S", "correct.py"))
	file, err := os.Open(filepath.Join(l.dir, "tax.jsonl"))
	check(t, err)
	defer file.Close()
	draft := db.Fixes().Draft()
	if check(t, draft.Decode(file)); draft.Len() != 2 {
		t.Errorf("its file has %d transactions", draft.Len())
	}
	output(t, l.against(t, c, "http://", "python3", "-S", "correct.py", "--commit"))
	rows, err := db.Scan(t.Context(), []client.Span{client.All()}, client.ScanOptions{}).Collect()
	check(t, err)
	want := []string{"-180", fmt.Sprintf(invoice, "paid", 20, 120), fmt.Sprintf(invoice, "open", 20, 120), `{"amount": 120}`}
	if len(rows) != len(want) {
		t.Fatalf("the books are %q", rows)
	}
	for i, row := range rows {
		if string(row.Value) != want[i] {
			t.Errorf("%s is %s, want %s", row.Key, row.Value, want[i])
		}
	}
}
