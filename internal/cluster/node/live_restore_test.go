package node_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestLiveRestoreIsNotResumedAfterARecoveryOfItsKeys(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		var fill []client.Write
		for _, suffix := range alphabet() {
			fill = append(fill, client.Put([]byte(key+suffix), nil), client.Put([]byte("0"+suffix), nil))
		}
		_, err := c.Txn(ctx, client.Txn{Then: fill})
		l.must(err)
		_, err = c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		lost, sound := l.interruptedRestore(c, key), l.interruptedRestore(c, "0")
		l.recover(c, client.RecoverOptions{Lost: dead.Voters, AllowEmpty: true})
		_, err = c.RestoreSpans(ctx, lost)
		l.refused(err, client.ErrNotResumable)
		_, err = c.RestoreSpans(ctx, sound)
		l.must(err)
	})
}

// interruptedRestore deletes a prefix, restores two parts of it, and returns the plan that resumes.
func (l *lab) interruptedRestore(c *client.Client, prefix string) client.RestorePlan {
	plan := client.RestorePlan{URL: backupURL, Spans: []client.Span{client.Prefix([]byte(prefix))}, InParts: true}
	_, err := c.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(plan.Spans[0])}})
	l.must(err)
	first, interrupt := l.driver.WithCancel(ctx)
	defer interrupt()
	plan.Progress = func(p client.RestoredSpans) {
		if p.Parts == 2 {
			interrupt()
		}
	}
	done, err := c.RestoreSpans(first, plan)
	l.refused(err, client.ErrUnknownOutcome)
	plan.Progress, plan.Resume = nil, done.ID
	return plan
}
