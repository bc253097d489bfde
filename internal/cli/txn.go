package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, txnCommand) }

const txnSteps = `  if-exists K                 if-absent K
  if-value K V                if-written K TIMESTAMP (its "at"; 0 if absent)
  if-at-least K N             if-at-most K N (an absent key counts as 0)
  if-unchanged START..END TIMESTAMP
  get K                       (sees the state before the writes)
  put K V                     del K
  add K N                     (adds to the key's number; N may be negative)
  del-prefix P                del-range START..END
  else                        (the writes after it happen if a condition fails)`

func txnCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "txn [STEP...]",
		Short: "Check conditions and write several keys, atomically",
		Long: `Check conditions and write several keys, atomically, in any ranges. The steps are:

` + txnSteps + `

Without arguments, steps are read from standard input, one a line. There, a word with spaces
or other bytes goes in double quotes, with backslash escapes.
If a condition fails and there is no else, nothing is written and the exit code is 6.
If a value is no number, or an add overflows, nothing is written and the exit code is 2.`,
		Example: `  ebb txn if-at-least account/1 30 add account/1 -30 add account/2 30
  printf '%s\n' 'if-absent lock' 'put lock "held by me"' | ebb txn`,
		Args: cobra.ArbitraryArgs,
		RunE: a.connected(func(ctx context.Context, args []string) error {
			p, err := a.parseTxn(args)
			if err != nil {
				return err
			}
			return a.runTxn(ctx, p.txn, p.added)
		}),
	}
	a.addTagFlag(cmd)
	a.addForceFlag(cmd)
	return takingNumbers(cmd)
}

func (a *app) parseTxn(args []string) (*txnParser, error) {
	p := &txnParser{quoted: a.quoted || len(args) == 0}
	for len(args) > 0 {
		var err error
		if args, err = p.step(args); err != nil {
			return nil, usagef("%w", err)
		}
	}
	if p.steps == 0 && !isTerminal(a.stdin) {
		if err := a.readLines("-", p.line); err != nil {
			return nil, err
		}
	}
	if p.steps == 0 {
		return nil, usagef("the transaction is empty; give its steps as arguments or on standard input:\n%s", txnSteps)
	}
	return p, nil
}

type txnParser struct {
	txn       client.Txn
	quoted    bool
	otherwise bool // past "else"
	steps     int
	added     addedKeys
}

// addedKeys lists the keys that each branch adds to.
type addedKeys struct{ then, otherwise [][]byte }

// txnOperands gives each step's operands: Key, Value, Number, Prefix, Range or Timestamp.
var txnOperands = map[string]string{
	"if-exists": "K", "if-absent": "K", "if-value": "K V", "if-written": "K TIMESTAMP", "if-unchanged": "START..END TIMESTAMP",
	"if-at-least": "K N", "if-at-most": "K N", "add": "K N",
	"get": "K", "put": "K V", "del": "K", "del-prefix": "P", "del-range": "START..END", "else": "",
}

func (p *txnParser) line(line string) error {
	words, err := splitWords(line)
	if err == nil {
		words, err = p.step(words)
	}
	if err == nil && len(words) > 0 {
		err = fmt.Errorf("%.40q follows a whole step; put a key or value that has spaces in double quotes", words[0])
	}
	return err
}

// splitWords divides a line at spaces outside double quotes, and leaves the quotes in.
func splitWords(line string) (words []string, err error) {
	for line = strings.TrimSpace(line); line != ""; line = strings.TrimSpace(line) {
		end := 0
		for end < len(line) && line[end] != ' ' && line[end] != '\t' {
			if line[end] != '"' || end > 0 && !strings.HasSuffix(line[:end], "..") {
				end++
				continue
			}
			quoted, err := strconv.QuotedPrefix(line[end:])
			if err != nil {
				return nil, errors.New("a quoted word has no closing quote, or a bad escape")
			}
			end += len(quoted)
		}
		words, line = append(words, line[:end]), line[end:]
	}
	return words, nil
}

// step adds the step at the start of words, and returns the rest.
func (p *txnParser) step(words []string) (rest []string, err error) {
	name := words[0]
	form, known := txnOperands[name]
	if !known {
		return nil, fmt.Errorf("%.40q is not a step; the steps are:\n%s", name, txnSteps)
	}
	operands := strings.Fields(form)
	if len(words) <= len(operands) {
		return nil, fmt.Errorf("too few words; type %s %s", name, form)
	}
	var o txnOperandValues
	for i, operand := range operands {
		if err := o.set(operand, words[1+i], p.quoted); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	if p.otherwise && (name == "else" || name == "get" || strings.HasPrefix(name, "if-")) {
		return nil, fmt.Errorf("only writes can follow else; put %s before it", name)
	}
	p.add(name, o)
	p.steps++
	return words[1+len(operands):], nil
}

type txnOperandValues struct {
	key, value []byte
	span       client.Span
	at, number int64
}

func (o *txnOperandValues) set(operand, word string, quoted bool) (err error) {
	switch operand {
	case "K":
		o.key, err = view.Unquote(quoted, word)
	case "V":
		o.value, err = view.Unquote(quoted, word)
	case "N":
		o.number, err = parseNumber(word)
	case "P":
		o.span, err = view.ParseSpan("prefix", word, quoted)
	case "START..END":
		o.span, err = view.ParseSpan("range", word, quoted)
	case "TIMESTAMP":
		if o.at, err = strconv.ParseInt(word, 10, 64); err != nil || word != "0" && len(word) != 16 {
			err = fmt.Errorf(`%q is not a timestamp in microseconds, such as the "at" of ebb get --json`, word)
		}
	}
	return err
}

func (p *txnParser) add(name string, o txnOperandValues) {
	t := &p.txn
	writes, added := &t.Then, &p.added.then
	if p.otherwise {
		writes, added = &t.Else, &p.added.otherwise
	}
	switch name {
	case "if-exists":
		t.If = append(t.If, client.Exists(o.key))
	case "if-absent":
		t.If = append(t.If, client.Absent(o.key))
	case "if-value":
		t.If = append(t.If, client.ValueIs(o.key, o.value))
	case "if-written":
		t.If = append(t.If, client.WrittenAt(o.key, client.Timestamp(o.at)))
	case "if-unchanged":
		t.If = append(t.If, client.Unchanged(o.span, client.Timestamp(o.at)))
	case "if-at-least":
		t.If = append(t.If, client.AtLeast(o.key, o.number))
	case "if-at-most":
		t.If = append(t.If, client.AtMost(o.key, o.number))
	case "get":
		t.Reads = append(t.Reads, client.Key(o.key))
	case "put":
		*writes = append(*writes, client.Put(o.key, o.value))
	case "add":
		*writes, *added = append(*writes, client.Add(o.key, o.number)), append(*added, o.key)
	case "del":
		*writes = append(*writes, client.Delete(o.key))
	case "del-prefix", "del-range":
		*writes = append(*writes, client.DeleteSpan(o.span))
	case "else":
		p.otherwise = true
	}
}

func (a *app) runTxn(ctx context.Context, txn client.Txn, adds addedKeys) error {
	done, err := a.client.Txn(ctx, txn)
	if err != nil && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	return a.reportTxn(txn, adds, done, err)
}

// reportTxn prints what a transaction did and read. err is nil, or says that a condition failed.
func (a *app) reportTxn(txn client.Txn, adds addedKeys, done client.TxnResult, err error) error {
	if err == nil && (len(txn.Then) > 0 && done.Succeeded || len(txn.Else) > 0 && !done.Succeeded) {
		a.done()
	}
	reads := []result.Encoded[result.Row]{}
	if done.Reads != nil {
		rows, readErr := done.Reads.Collect()
		switch {
		case readErr == nil:
		case a.changed:
			err, reads = unfinished("the transaction committed, but its reads failed: %w", readErr), nil
		case err != nil:
			return fmt.Errorf("a condition failed at %s, so nothing was written, and then the reads failed: %w", a.describe(done.At), readErr)
		default:
			return readErr
		}
		for _, row := range rows {
			reads = append(reads, a.appendRow(nil, row))
		}
	}
	added := adds.then
	if !done.Succeeded {
		added = adds.otherwise
	}
	if a.json {
		o := result.TxnOf(done, added)
		o.Reads = reads
		return errors.Join(err, a.printJSON(o))
	}
	for _, line := range reads {
		_, _ = a.stdout.Write(append(line, '\n'))
	}
	for i, sum := range done.Sums {
		a.printf("%s is now %d", text.Value(added[i]), sum)
	}
	switch {
	case done.Succeeded && len(txn.Then) > 0:
		a.printf("Committed at %s", a.describe(done.At))
	case done.Succeeded:
		a.printf("Read at %s", a.describe(done.At))
	case len(txn.Else) > 0:
		a.printf("A condition failed. Committed the %s after else at %s", text.Count(len(txn.Else), "write"), a.describe(done.At))
	default:
		return exitf(exitCondition, "a condition failed at %s, so nothing was written", a.describe(done.At))
	}
	return err
}
