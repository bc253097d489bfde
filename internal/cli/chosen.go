package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// chosenFlags choose a rewind's transactions one by one.
type chosenFlags struct {
	files        []string
	stored       *client.TransactionList
	check, where string
	skipUnjudged bool
	// input describes the files, unless its flags are taken by a file of keys.
	input      bulk.ReadOptions
	inputTaken bool
}

func (f *chosenFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.files, "transactions-from", nil, "only the transactions in this `file`: their ids, or the output of ebb transactions (repeatable)")
	_ = cmd.MarkFlagFilename("transactions-from")
	cmd.Flags().Func("transaction-list", "only the transactions in the `LIST` that the cluster has stored, as a printed command names it", func(name string) error {
		f.stored = new(client.TransactionList)
		return f.stored.UnmarshalText([]byte(name))
	})
	cmd.Flags().StringVar(&f.check, "breaks-of", "", "only the transactions that have broken the check with this `name`")
	addWhere(cmd, &f.where, &f.skipUnjudged, "transactions with a write", overChanges)
	cmd.MarkFlagsMutuallyExclusive("transaction-list", "transactions-from", "breaks-of")
	cmd.MarkFlagsMutuallyExclusive("only-transaction", "transactions-from")
}

// describe gives the files the flags that come with SPANS.
func (f *chosenFlags) describe(s *spanFlags) {
	if f.inputTaken = len(s.keysFrom) > 0; f.inputTaken {
		return
	}
	if f.input = s.input; !s.cmd.Flags().Changed("key-column") {
		f.input.KeyColumn = ""
	}
}

func (f *chosenFlags) byID() bool { return len(f.files) > 0 || f.stored != nil || f.check != "" }

func (f *chosenFlags) given() bool { return f.byID() || f.where != "" }

// choose narrows a plan that is otherwise complete. unseen says that nobody will see its preview before it commits.
func (a repairCommands) choose(ctx context.Context, plan *client.RewindPlan, f *chosenFlags, unseen bool) (err error) {
	if plan.Filter.List = f.stored; len(f.files) > 0 {
		plan.Filter.List, err = a.readTransactions(f)
	} else if f.check != "" {
		err = a.chooseBreaks(ctx, plan, f.check)
	}
	if err != nil || f.where == "" {
		return err
	}
	var found atomic.Int64
	progress := a.showFound(&found)
	narrowed, unjudged, err := a.client.Narrow(ctx, *plan, client.NarrowOptions{Where: f.where, Progress: func(n int) { found.Store(int64(n)) }})
	progress.stop()
	if err := a.checkUnjudged(unjudged, "transaction", f.skipUnjudged || !unseen && err == nil); err != nil {
		return fmt.Errorf("%w\nNo rewind was started", err)
	}
	if *plan = narrowed; err == nil {
		a.notef("--where matches %s so far. Any that commit later will stay, and be reported.", text.Count(plan.Filter.List.Len(), "transaction"))
	}
	return err
}

func (a repairCommands) chooseBreaks(ctx context.Context, plan *client.RewindPlan, check string) (err error) {
	progress := a.busy("Listing the breaks")
	*plan, err = client.ChecksOf(a.client).Narrow(ctx, check, *plan)
	if progress.stop(); err == nil {
		a.notef("The check has found %s so far. Any that it finds later will stay.", text.Count(plan.Filter.List.Len(), "such transaction"))
	} else if errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("%w\nNothing was changed. Look at the breaks, and give those to take back to --transactions-from:\n  %s", err, a.commandOn(check, "check", "breaks"))
	}
	return err
}

func (a repairCommands) readTransactions(chosen *chosenFlags) (*client.TransactionList, error) {
	defer a.busy("Reading the transactions").stop()
	var ids []client.TransactionID
	for _, path := range chosen.files {
		f, err := a.open(path)
		if err != nil {
			return nil, err
		}
		opts := chosen.input
		opts.Note = func(note string) { a.notef("%s: %s", fileName(path), note) }
		ids, err = bulk.AppendTransactionIDs(ids, f, opts)
		if _ = f.Close(); err != nil && chosen.inputTaken {
			return nil, usagef("%s, %w\nBeside --keys-from, the flags that describe a file apply only to the file of keys", fileName(path), err)
		} else if err != nil {
			return nil, usagef("%s, %w", fileName(path), err)
		}
	}
	return client.NewTransactionList(ids)
}
