package cli

import (
	"context"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// chosenFlags choose a rewind's transactions one by one.
type chosenFlags struct {
	files []string
	where string
}

func (f *chosenFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.files, "transactions-from", nil, "only the transactions in this `file`: their ids, or the output of ebb transactions (repeatable)")
	_ = cmd.MarkFlagFilename("transactions-from")
	addWhere(cmd, &f.where, "transactions with a write", overChanges)
	cmd.MarkFlagsMutuallyExclusive("only-transaction", "transactions-from")
}

func (f *chosenFlags) given() bool { return len(f.files) > 0 || f.where != "" }

// args returns the flags that give a filter's list again. A saved preview keeps its expression, but the name of no file.
func (f *chosenFlags) args(list *client.TransactionList) (args []string) {
	switch {
	case f.given():
	case list.Where() != "":
		return []string{"--where", list.Where()}
	default:
		return []string{"--transactions-from", "FILE"}
	}
	for _, path := range f.files {
		args = append(args, "--transactions-from", path)
	}
	if f.where != "" {
		args = append(args, "--where", f.where)
	}
	return args
}

// choose narrows a plan that is otherwise complete.
func (a *app) choose(ctx context.Context, plan *client.RewindPlan, f *chosenFlags) (err error) {
	if a.chosen = *f; len(f.files) > 0 {
		plan.Filter.List, err = a.readTransactions(f.files)
	}
	if err != nil || f.where == "" {
		return err
	}
	var found atomic.Int64
	progress := a.showFound(&found)
	narrowed, unjudged, err := a.client.Narrow(ctx, *plan, client.NarrowOptions{Where: f.where, Progress: func(n int) { found.Store(int64(n)) }})
	progress.stop()
	a.noteUnjudged(unjudged, "transaction")
	if *plan = narrowed; err == nil {
		a.notef("--where matches %s so far. Any that commit later will stay, and be reported.", text.Count(plan.Filter.List.Len(), "transaction"))
	}
	return err
}

func (a *app) readTransactions(paths []string) (*client.TransactionList, error) {
	defer a.busy("Reading the transactions").stop()
	var ids []client.TransactionID
	for _, path := range paths {
		f, err := a.open(path)
		if err != nil {
			return nil, err
		}
		ids, err = bulk.AppendTransactionIDs(ids, f)
		if _ = f.Close(); err != nil {
			return nil, usagef("%s, %w", fileName(path), err)
		}
	}
	return client.NewTransactionList(ids)
}
