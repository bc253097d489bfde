package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
)

// The storms keep writing keys that repairs must leave, and that lie among those that they fix. Some are named by the plans,
// some are declared counters, and some are always left. A notice is a sheet, so any fix that planned it would change it.

var (
	leftInLedger = []string{"i0", "c1/notice", "f1/counter", "k0/notice"}
	leftKeys     = append([]string{"n3/notice", "n5/counter", "p1/notice"}, leftInLedger...)
)

func isNotice(key string) bool { return strings.HasSuffix(key, "/notice") }

func (o *office) declareLeft() {
	o.must("the counters", func(ctx context.Context, c *client.Client) error {
		_, err := c.DeclareCounters(ctx, client.CounterChange{Add: toBytes([]string{"f1/", "n5/"})})
		return err
	})
	o.must("the keys to leave", func(ctx context.Context, c *client.Client) error {
		_, err := c.AlwaysLeave(ctx, toBytes([]string{"k0/", "n3/", "p1/"}), nil)
		return err
	})
}

func (o *office) leftWrite(key string) client.Write {
	if o.serial++; isNotice(key) {
		return putSheet(key, sheet{F: o.serial})
	}
	return client.Add([]byte(key), 1)
}

func (o *office) writeLeft(ctx context.Context, c *client.Client) error {
	_, err := c.Txn(ctx, client.Txn{Then: []client.Write{o.leftWrite(pick(o.world, leftKeys...))}, Tag: pick(o.world, "good", "bad", "blank")})
	return err
}

// checkLeft finds any repair that wrote a left key, or any other that the model does not judge.
func (o *office) checkLeft() error {
	for _, key := range leftKeys {
		for i, v := range o.history(key) {
			if _, repaired := o.jobs[v.Tag]; repaired || !isNotice(key) && string(v.Value) != strconv.Itoa(i+1) {
				return fmt.Errorf("%s gave %s, which is left, the value %s at %d", v.Tag, key, v.Value, v.At)
			}
		}
	}
	var stray error
	o.must("a scan of all keys", func(ctx context.Context, c *client.Client) error {
		rows, err := c.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{KeysOnly: true}).Collect()
		for _, row := range rows {
			// Some faults write keys of their own among the ledger's, which a plain rewind takes back.
			job, repaired := o.jobs[row.Tag]
			if repaired && (job.Fix != nil || !ledgerSpans[0].Contains(row.Key)) && !slices.Contains(slices.Concat(ledgerKeys, memos), string(row.Key)) {
				stray = fmt.Errorf("%s wrote %s, which is not among its keys", row.Tag, row.Key)
			}
		}
		return err
	})
	return stray
}

// checkListings takes the history that the model has judged. Each fix must list just its versions there.
func (o *office) checkListings(history []keyVersion) error {
	wrote := map[string][]string{}
	for _, v := range history {
		wrote[v.Tag] = append(wrote[v.Tag], fmt.Sprintf("%s=%s", v.key, v.Value))
	}
	for _, tag := range slices.Sorted(maps.Keys(o.jobs)) {
		if job := o.jobs[tag]; job.Fix == nil || job.Phase != client.Done {
			continue
		}
		var listed []string
		for _, change := range o.listInPages(o.jobs[tag].ID) {
			if change.Written {
				listed = append(listed, fmt.Sprintf("%s=%s", change.Key, change.After.Value))
			}
		}
		if slices.Sort(wrote[tag]); !slices.Equal(listed, wrote[tag]) {
			return fmt.Errorf("%s lists the writes %v, and the history has %v", tag, listed, wrote[tag])
		}
	}
	return nil
}

func (o *office) listInPages(id uint64) (all []client.FixChange) {
	opts := client.FixChangeOptions{Limit: pick(o.world, 0, 0, 3)}
	for {
		var page []client.FixChange
		o.must("a fix's changes", func(ctx context.Context, c *client.Client) (err error) {
			page, err = c.Fixes().Changes(ctx, id, opts).Collect()
			return err
		})
		if all = append(all, page...); opts.Limit == 0 || len(page) < opts.Limit {
			return all
		}
		opts.Start = append(slices.Clone(page[len(page)-1].Key), 0)
	}
}

func describeChanges(changes []client.FixChange) string {
	var lines []string
	for _, c := range changes {
		lines = append(lines, fmt.Sprintf("%s: %s -> %s, written=%t, conflict=%t", c.Key, c.Before.Value, c.After.Value, c.Written, c.Conflict != nil))
	}
	return strings.Join(lines, "; ")
}
