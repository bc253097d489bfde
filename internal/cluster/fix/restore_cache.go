package fix

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// cachedPageLife is how long a node keeps a page of a backup after its last use.
	cachedPageLife = time.Minute
	// rowBytes is what a row takes in memory beside its encoding.
	rowBytes = 96
)

// pageCache has what a node has read of backups, the latest used last. Reading a key again may take a request to the store
// for each increment, and a restore's last round does so while writers wait.
type pageCache struct {
	mu       sync.Mutex
	pages    []*backupPage
	bytes    int64
	sweeping bool
}

// restoreName has the snapshot, so that each restore reads for itself, and learns of the latest erasures.
type restoreName struct {
	url                     string
	at, until, to, snapshot int64
}

type backupPage struct {
	*pb.BackupRows
	of      restoreName
	covered []*pb.Span
	rows    []rows.Row
	// seen has the erased keys whose rows are not left out.
	seen  []*pb.Span
	bytes int64
	used  time.Duration
}

// readBackup returns a page that covers the start of some spans.
func (e *Env) readBackup(ctx context.Context, q *pb.FixQuery, files *pb.FoundBackup, spans []*pb.Span) (*backupPage, error) {
	r := q.Fix.GetRestore()
	name := restoreName{r.Url, r.At, r.Until, q.To, q.Fix.At}
	if page := e.cachedPage(name, spans[0].Start); page != nil {
		return page, nil
	}
	files = filesOf(files, spans)
	page, req := &backupPage{of: name}, &pb.ReadBackup{Url: r.Url, At: r.At, Spans: spans, Files: files.Files, Later: files.Later}
	var read *pb.BackupRows
	var err error
	if q.SeesErased {
		read, page.seen, err = e.Backups().ReadSeeingErased(ctx, req)
	} else {
		read, err = e.Backups().Read(ctx, req)
	}
	if err != nil {
		return nil, asFinal(err)
	}
	page.BackupRows, page.covered = read, keys.Clip(spans, &pb.Span{End: read.Resume})
	for row, err := range rows.All(read.Rows) {
		if err != nil {
			return nil, err
		}
		page.rows = append(page.rows, row)
	}
	page.bytes = int64(cap(read.Rows) + rowBytes*(1+len(page.rows)+len(page.covered)+2*(len(read.LaterKeys)+len(read.LaterSpans))))
	for _, c := range read.LaterKeys {
		page.bytes += int64(rowBytes * len(c.Earlier))
	}
	e.cachePage(page)
	return page, nil
}

func (e *Env) cachedPage(name restoreName, key []byte) *backupPage {
	c := &e.pages
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, page := range slices.Backward(c.pages) {
		if page.of == name && keys.Has(page.covered, key) {
			page.used, c.pages = e.Runtime.Mono(), append(slices.Delete(c.pages, i, i+1), page)
			return page
		}
	}
	return nil
}

func (e *Env) cachePage(page *backupPage) {
	c := &e.pages
	c.mu.Lock()
	defer c.mu.Unlock()
	page.used, c.pages, c.bytes = e.Runtime.Mono(), append(c.pages, page), c.bytes+page.bytes
	for fits := e.Charge(page.bytes); len(c.pages) > 1 && (!fits || c.bytes > e.Memory/4); {
		fits = e.dropOldestPage()
	}
	if !c.sweeping {
		c.sweeping = true
		e.Spawn(e.sweepPages)
	}
}

// dropOldestPage needs the cache's lock.
func (e *Env) dropOldestPage() (fits bool) {
	c, size := &e.pages, e.pages.pages[0].bytes
	c.pages, c.bytes = slices.Delete(c.pages, 0, 1), c.bytes-size
	return e.Charge(-size)
}

func (e *Env) sweepPages(ctx context.Context) {
	for c, more := &e.pages, true; more && sched.Sleep(ctx, e.Runtime, cachedPageLife/2); {
		c.mu.Lock()
		for len(c.pages) > 0 && e.Runtime.Mono()-c.pages[0].used >= cachedPageLife {
			e.dropOldestPage()
		}
		more = len(c.pages) > 0
		c.sweeping = more
		c.mu.Unlock()
	}
}
