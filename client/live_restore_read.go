package client

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// backupSource is the chain from which a restore reads.
type backupSource struct {
	url   string
	at    int64
	chain int64
	// files are those that hold any of wanted.
	wanted []*pb.Span
	files  []*pb.BackupFile
}

// backupReader has nodes read some spans of a backup, in key order.
type backupReader struct {
	client *Client
	backupSource
	// spans are the keys that have not been skipped. rows has all their rows, but for those of unread.
	spans, unread []*pb.Span
	rows          []rows.Row
	erased        []*pb.Span
}

// find chooses the chain to read from.
func (b *backupReader) find(ctx context.Context, req *pb.FindBackup) (*pb.FoundBackup, error) {
	resp, err := b.client.ask(ctx, &pb.Request{Op: &pb.Request_FindBackup{FindBackup: req}})
	found := resp.GetFoundBackup()
	if err == nil {
		b.backupSource = backupSource{req.Url, found.GetAt(), found.GetChain(), req.Spans, found.GetFiles()}
	}
	return found, err
}

// fill reads on until it has more rows or bytes than some limits, or has them all.
func (b *backupReader) fill(ctx context.Context, count, size int) error {
	for len(b.unread) > 0 && len(b.rows) <= count && sizeOfRows(b.rows) <= size {
		if err := b.readPage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func sizeOfRows(all []rows.Row) (size int) {
	for _, row := range all {
		size += len(row.Key) + len(row.Value)
	}
	return size
}

func (b *backupReader) readPage(ctx context.Context) error {
	files, end := b.filesAt(b.unread[0].Start)
	read := &pb.ReadBackup{Url: b.url, At: b.at, Files: files, Spans: keys.Clip(b.unread, &pb.Span{End: end})}
	resp, err := b.client.ask(ctx, &pb.Request{Op: &pb.Request_ReadBackup{ReadBackup: read}})
	if errors.Is(err, ErrConflict) && b.chain != 0 { // a file is damaged, and a later chain may hold the same moment
		if _, none := b.find(ctx, &pb.FindBackup{Url: b.url, Spans: b.wanted, At: b.at, AfterChain: b.chain}); none == nil {
			return nil
		}
	}
	if err != nil {
		return err
	}
	page := resp.GetBackupRows()
	for row, err := range rows.All(page.GetRows()) {
		if err != nil {
			return err
		}
		b.rows = append(b.rows, row)
	}
	if len(page.GetResume()) > 0 {
		end = page.Resume
	}
	b.unread = keys.Subtract(b.unread, []*pb.Span{{End: end}})
	b.leaveOut(page.GetErased())
	return nil
}

// filesAt returns the files that hold a key, which is at most one of each backup, and the first key that is in other files, or nil.
func (b *backupReader) filesAt(key []byte) (files []*pb.BackupFile, end []byte) {
	for _, f := range b.files {
		if keys.Contains(f.Span, key) {
			files = append(files, f)
		}
		for _, bound := range [...][]byte{f.Span.GetStart(), f.Span.GetEnd()} {
			if bytes.Compare(bound, key) > 0 && keys.Below(bound, end) {
				end = bound
			}
		}
	}
	return files, end
}

// skip drops the keys below one, or all of them if that is nil. They must have been read.
func (b *backupReader) skip(end []byte) {
	b.spans, b.rows = keys.Subtract(b.spans, []*pb.Span{{End: end}}), b.rows[len(b.rowsBelow(end)):]
}

func (b *backupReader) rowsBelow(end []byte) []rows.Row {
	if end == nil {
		return b.rows
	}
	n, _ := slices.BinarySearchFunc(b.rows, end, func(row rows.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	return b.rows[:n]
}

// leaveOut drops some erased keys, and reports whether it had any of them.
func (b *backupReader) leaveOut(erased []*pb.Span) bool {
	if erased = keys.Common(erased, b.spans); len(erased) == 0 {
		return false
	}
	b.spans, b.unread, b.erased = keys.Subtract(b.spans, erased), keys.Subtract(b.unread, erased), keys.Union(b.erased, erased)
	b.rows = slices.DeleteFunc(b.rows, func(row rows.Row) bool { return keys.Has(erased, row.Key) })
	return true
}
