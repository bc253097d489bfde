package drill

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/billing"
)

// RunFixes runs the incidents of package billing. Of the configuration it takes the cluster, the prefix, the seed, Invoices and Corrupt.
func RunFixes(ctx context.Context, config Config) (report *billing.Report, err error) {
	d := &drill{Config: config, began: time.Now()}
	run := func(ctx context.Context) (err error) {
		report, err = billing.Run(ctx, billing.Config{Client: d.Client, Prefix: d.Prefix, Invoices: d.Invoices, Corrupt: d.Corrupt, Seed: d.Seed, Tell: d.tell})
		return err
	}
	if d.Client != nil {
		err = run(ctx)
	} else {
		err = d.onOwnCluster(ctx, nil, run, func() bool { return report != nil && report.Wrong() > 0 })
	}
	return report, err
}
