package backup

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// An increment is of no use if its chain has lost a file, so each begins by listing the chain. A day has over a thousand manifests
// to hold that listing against. So a node remembers how each backup looked when it did, and reads only those that look different.

// wholeBackup is what a node remembers of a backup that had all its files.
type wholeBackup struct {
	// listing is a checksum of the names and sizes of its files and its manifest.
	listing uint64
	// from is as in the manifest.
	from int64
}

// wholeChains has the backups of the last chain that was found whole at each URL, by timestamp. An inner map is replaced, never changed.
type wholeChains struct {
	mu    sync.Mutex
	byURL map[string]map[int64]wholeBackup
}

// check returns damage if a backup, or any that it rests on, lacks a file or has one of the wrong size.
func (w *wholeChains) check(ctx context.Context, d Destination, last *pb.BackupID) error {
	w.mu.Lock()
	known := w.byURL[d.url]
	w.mu.Unlock()
	whole, err := d.checkChain(ctx, last, known)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byURL == nil || len(w.byURL) > maxJobs {
		w.byURL = map[string]map[int64]wholeBackup{}
	}
	w.byURL[d.url] = whole
	return nil
}

func (d Destination) checkChain(ctx context.Context, last *pb.BackupID, known map[int64]wholeBackup) (map[int64]wholeBackup, error) {
	sizes, err := d.sizes(ctx, chainPath(dataFolder, last.Full))
	if err != nil {
		return nil, err
	}
	manifests, err := d.sizes(ctx, chainPath(manifestFolder, last.Full))
	if err != nil {
		return nil, err
	}
	listings, names := map[string]uint64{}, make([]string, 0, len(manifests))
	for name, size := range sizes {
		listings[path.Base(path.Dir(name))] += xxhash.Sum64String(fmt.Sprint(name, " ", size))
	}
	for name, size := range manifests {
		listings[path.Base(name)] += uint64(size)
		names = append(names, path.Base(name))
	}
	ats := timestampsAmong(names)
	found, errs := make([]wholeBackup, len(ats)), make([]error, len(ats))
	sched.Parallel(d.rt, len(ats), readWidth, func(i int) {
		listing := listings[fmt.Sprint(ats[i])]
		if was, ok := known[ats[i]]; ok && was.listing == listing {
			found[i] = was
			return
		}
		found[i].listing = listing
		found[i].from, errs[i] = d.checkFiles(ctx, &pb.BackupID{Full: last.Full, At: ats[i]}, sizes)
	})
	whole := map[int64]wholeBackup{}
	for i, at := range ats {
		if errs[i] == nil {
			whole[at] = found[i]
		}
	}
	for id := last.CloneVT(); ; {
		b, ok := whole[id.At]
		if !ok { // a listing may be out of date, and an error may pass
			b.from, err = d.checkFiles(ctx, id, sizes)
		}
		if err != nil || id.IsFull() {
			return whole, err
		}
		id.At = b.from
	}
}

// checkFiles holds a backup's manifest against the sizes of the files that are there, and returns the manifest's From.
func (d Destination) checkFiles(ctx context.Context, id *pb.BackupID, sizes map[string]int64) (from int64, _ error) {
	m, err := d.manifest(ctx, id)
	if err != nil {
		return 0, err
	}
	return m.From, d.checkListed(ctx, append(m.Files, m.Records), sizes)
}

// checkListed opens each file that a listing lacks, or has with another size. A network file system may list a folder from its cache, so only that is proof.
func (d Destination) checkListed(ctx context.Context, files []*pb.BackupFile, sizes map[string]int64) (err error) {
	for _, f := range files {
		if err == nil && uint64(sizes[f.Name]) != f.Size {
			_, err = d.openFile(ctx, f)
		}
	}
	return err
}

// verifyChain reads every byte of a backup, and of those that it rests on.
func (d Destination) verifyChain(ctx context.Context, last *pb.BackupID) error {
	_, err := d.followChain(last, func(id *pb.BackupID) (*pb.BackupManifest, error) {
		m, err := d.manifest(ctx, id)
		if err != nil {
			return nil, err
		}
		files := slices.Concat(m.Files, []*pb.BackupFile{m.Records})
		errs := make([]error, len(files))
		sched.Parallel(d.rt, len(files), inspectWidth, func(i int) { errs[i] = d.verify(ctx, files[i]) })
		m.Files = nil
		return m, cmp.Or(errs...)
	})
	return err
}
