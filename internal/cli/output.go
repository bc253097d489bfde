package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/ebbkv/ebb/internal/base/text"
)

// printf prints a line of the result. Write errors stick to a.stdout, and Run reports them.
func (a *app) printf(format string, args ...any) {
	_, _ = a.stdout.WriteString(text.Message(fmt.Sprintf(format, args...)) + "\n")
}

// notef prints a line for the person at the terminal, after the result so far.
func (a *app) notef(format string, args ...any) {
	_ = a.stdout.Flush()
	_, _ = fmt.Fprintln(a.stderr, text.Message(fmt.Sprintf(format, args...)))
}

// deliver returns an error unless the result so far has reached standard output, and the disk if that
// is a file. A command delivers a secret that cannot be shown again before it puts it in force.
func (a *app) deliver() error {
	if err := a.stdout.Flush(); err != nil {
		return err
	}
	if f, ok := a.rawStdout.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			return f.Sync()
		}
	}
	return nil
}

// printJSON prints v on one line.
func (a *app) printJSON(v any) error {
	var line bytes.Buffer
	enc := json.NewEncoder(&line)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		return err
	}
	_, err := a.stdout.Write(text.EscapeJSON(line.Bytes(), 0))
	return err
}

// table prints aligned columns. It holds its rows until flush.
type table struct{ w *tabwriter.Writer }

func (a *app) table(header ...any) table {
	t := table{tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		t.row(header...)
	}
	return t
}

func (t table) row(cells ...any) {
	shown := make([]string, len(cells))
	for i, c := range cells {
		shown[i] = strings.ReplaceAll(text.Message(fmt.Sprint(c)), "\n", `\n`)
	}
	_, _ = fmt.Fprintln(t.w, strings.TrimRight(strings.Join(shown, "\t"), "\t"))
}

func (t table) flush() { _ = t.w.Flush() }

// object is a JSON object to print.
type object = map[string]any

// printAll prints items as a table, or as one object a line.
func printAll[T, J any](a *app, items []T, asJSON func(T) J, header []any, asRow func(T) []any) error {
	if a.json {
		for _, item := range items {
			if err := a.printJSON(asJSON(item)); err != nil {
				return err
			}
		}
		return nil
	}
	t := a.table(header...)
	for _, item := range items {
		t.row(asRow(item)...)
	}
	t.flush()
	return nil
}
