package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// A destination holds one cluster's backups:
//
//	catalog                   a pb.BackupCatalog
//	claims/CLUSTER            empty: see claim.go
//	erasures/CLUSTER/…        see erasure_lists.go
//	manifests/FULL/AT         a pb.BackupManifest
//	data/FULL/AT/NODE-RANDOM  see file.go
//
// FULL and AT are the timestamps of a pb.BackupID. The catalog and the manifests are sealed:
//
//	magic | format (1 byte) | message | xxHash64 of all that (8 bytes, big-endian)
const (
	catalogFile    = "catalog"
	claimFolder    = "claims"
	manifestFolder = "manifests"
	dataFolder     = "data"

	magic = "ebb backup\n"
	// format covers the data files too.
	format = 1
	// largestSealed is far more than the manifest of a million files.
	largestSealed = 1 << 30
)

// Destination is a store of backups, with the URL by which messages name it.
type Destination struct {
	rt    sched.Runtime
	store object.Store
	url   string
	// patience is nil if a call is given up after a few tries.
	patience *Patience
}

// Patience has the calls to a store tried until their context ends, once one has been answered.
// Until then they are given up soon, so that a wrong address is reported at once.
type Patience struct {
	reached atomic.Bool
	// latest is the outcome of the latest try.
	latest atomic.Pointer[error]
}

// With returns the destination with its calls under p.
func (d Destination) With(p *Patience) Destination {
	d.patience = p
	return d
}

// Trouble returns why the latest try failed, if that may pass.
func (p *Patience) Trouble() string {
	if err := p.latest.Load(); err != nil && pb.Is(*err, pb.Code_UNAVAILABLE) {
		return (*err).Error()
	}
	return ""
}

// outlasts notes the outcome of a try, and reports whether a failure is waited out.
func (p *Patience) outlasts(err error) bool {
	if p == nil {
		return false
	} else if p.latest.Store(&err); err == nil {
		p.reached.Store(true)
	}
	return p.reached.Load()
}

// Open returns the destination at a URL. A nil opener allows none.
func Open(rt sched.Runtime, open object.Opener, url string) (Destination, error) {
	if open == nil {
		return Destination{}, pb.Errorf(pb.Code_INVALID, "the node was started without --backup-root, so it can use no backups")
	}
	store, err := open(url)
	// Only claim may write to a place that has neither.
	return Destination{rt: rt, store: object.Requiring(store, catalogFile, manifestFolder), url: pb.BackupURL(url)}, err
}

func chainPath(folder string, full int64) string { return fmt.Sprintf("%s/%d", folder, full) }

func backupPath(folder string, id *pb.BackupID) string {
	return fmt.Sprintf("%s/%d", chainPath(folder, id.GetFull()), id.GetAt())
}

func (d Destination) read(ctx context.Context, name string, offset, length uint64) ([]byte, error) {
	return retry(ctx, d, name, func(ctx context.Context) ([]byte, error) {
		return d.store.Read(ctx, name, int64(offset), int64(length))
	})
}

func (d Destination) list(ctx context.Context, folder string) ([]string, error) {
	return retry(ctx, d, folder, func(ctx context.Context) ([]string, error) { return d.store.List(ctx, folder) })
}

func (d Destination) sizes(ctx context.Context, folder string) (map[string]int64, error) {
	return retry(ctx, d, folder, func(ctx context.Context) (map[string]int64, error) { return d.store.Sizes(ctx, folder) })
}

type marshaler interface{ MarshalVT() ([]byte, error) }

func encode(m marshaler) []byte {
	data, _ := m.MarshalVT() // generated marshalling has no failing path
	return data
}

func (d Destination) writeSealed(ctx context.Context, name string, m marshaler) error {
	data := append(append([]byte(magic), format), encode(m)...)
	return d.put(ctx, name, binary.BigEndian.AppendUint64(data, xxhash.Sum64(data)))
}

func (d Destination) put(ctx context.Context, name string, data []byte) error {
	_, err := retry(ctx, d, name, func(ctx context.Context) (bool, error) { return true, object.Put(ctx, d.store, name, data) })
	return err
}

func (d Destination) readSealed(ctx context.Context, name string, m pb.Stored) error {
	data, err := d.read(ctx, name, 0, largestSealed)
	if err != nil {
		return err
	}
	end := len(data) - 8
	if end <= len(magic) || !bytes.HasPrefix(data, []byte(magic)) || binary.BigEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return d.damaged(name, "has been cut short or altered")
	}
	if data[len(magic)] != format {
		return d.undecodable(name, fmt.Errorf("it has format %d: %w", data[len(magic)], pb.ErrUnknown))
	}
	return d.undecodable(name, pb.DecodeStored(m, data[len(magic)+1:end]))
}

// undecodable words the failure to decode bytes whose checksum was right. nil stays nil.
func (d Destination) undecodable(name string, err error) error {
	if err == nil {
		return nil
	}
	return d.damaged(name, "cannot be read: "+err.Error())
}

// manifest reads a backup's manifest, and checks that it is the one asked for and that it accounts for every key.
func (d Destination) manifest(ctx context.Context, id *pb.BackupID) (*pb.BackupManifest, error) {
	m, name := new(pb.BackupManifest), backupPath(manifestFolder, id)
	if err := d.readSealed(ctx, name, m); err != nil {
		return nil, err
	}
	switch {
	case backupPath(manifestFolder, m.Id) != name:
		return nil, d.damaged(name, "belongs to another backup")
	case !tiles(m.Files) || m.Records == nil || m.Chain == nil || m.Settings == nil || !id.IsFull() && (m.From >= id.At || m.From < id.Full):
		return nil, d.damaged(name, "does not describe a whole backup")
	}
	return m, nil
}

// tiles reports whether the files' spans follow each other from the first key to the last.
func tiles(files []*pb.BackupFile) bool {
	var next []byte
	for i, f := range files {
		if !bytes.Equal(f.Span.GetStart(), next) || !keys.Below(next, f.Span.GetEnd()) || i > 0 && len(next) == 0 {
			return false
		}
		next = f.Span.GetEnd()
	}
	return len(files) > 0 && len(next) == 0
}

// manifestsUpTo returns the manifests that a backup rests on: its chain's full backup first, and its own last.
func (d Destination) manifestsUpTo(ctx context.Context, id *pb.BackupID, keep func(*pb.BackupFile) bool) ([]*pb.BackupManifest, error) {
	return d.followChain(id, func(id *pb.BackupID) (*pb.BackupManifest, error) { return d.manifestWith(ctx, id, keep) })
}

// manifestWith returns a manifest with only some of its files.
func (d Destination) manifestWith(ctx context.Context, id *pb.BackupID, keep func(*pb.BackupFile) bool) (*pb.BackupManifest, error) {
	m, err := d.manifest(ctx, id)
	if err == nil {
		m.Files = slices.Clone(slices.DeleteFunc(m.Files, func(f *pb.BackupFile) bool { return f.Name == "" || !keep(f) }))
	}
	return m, err
}

func (d Destination) followChain(id *pb.BackupID, get func(*pb.BackupID) (*pb.BackupManifest, error)) (chain []*pb.BackupManifest, _ error) {
	for {
		m, err := get(id)
		if err != nil {
			return nil, err
		}
		if chain = append(chain, m); m.Cluster != chain[0].Cluster {
			return nil, d.damaged(backupPath(manifestFolder, id), "belongs to another cluster")
		}
		if id.IsFull() {
			slices.Reverse(chain)
			return chain, nil
		}
		id = &pb.BackupID{Full: id.Full, At: m.From}
	}
}

// timestamps lists the names in a folder that are timestamps, in order.
func (d Destination) timestamps(ctx context.Context, folder string) ([]int64, error) {
	names, err := d.list(ctx, folder)
	return timestampsAmong(names), err
}

func timestampsAmong(names []string) (found []int64) {
	for _, name := range names {
		if at, err := strconv.ParseInt(name, 10, 64); err == nil {
			found = append(found, at)
		}
	}
	slices.Sort(found)
	return found
}

// catalog returns the catalog. If that is damaged it returns an empty one with the error.
func (d Destination) catalog(ctx context.Context) (*pb.BackupCatalog, error) {
	c := new(pb.BackupCatalog)
	if err := d.readSealed(ctx, catalogFile, c); err != nil {
		return new(pb.BackupCatalog), err
	}
	return c, nil
}

// note makes a catalog list a backup, unless its chain has a newer one or has expired.
func note(c *pb.BackupCatalog, id *pb.BackupID) {
	switch i, found := slices.BinarySearchFunc(c.Newest, id, byChain); {
	case id.Full < c.KeptFrom:
	case !found:
		c.Newest = slices.Insert(c.Newest, i, id)
	case c.Newest[i].At < id.At:
		c.Newest[i] = id
	}
}

func byChain(a, b *pb.BackupID) int { return cmp.Compare(a.Full, b.Full) }

// contents is what a destination should hold.
type contents struct {
	*pb.BackupCatalog
	// catalogDamage is set if there are backups, and the catalog cannot say whether they are all.
	catalogDamage error
	// cataloged has, by full backup, the timestamp of each chain's newest backup as the catalog's file has it.
	cataloged map[int64]int64
}

// contents returns the catalog, with any backups that it lacks. It is written after each manifest, so a crash can leave it
// behind, and so can a replaced coordinator. It never names a backup that was not finished.
func (d Destination) contents(ctx context.Context) (contents, error) {
	catalog, damage := d.catalog(ctx)
	if isAway(damage) {
		return contents{BackupCatalog: catalog}, nil
	} else if damage != nil && !isDamage(damage) {
		return contents{}, damage
	}
	listed, cataloged := slices.Clone(catalog.Newest), map[int64]int64{}
	for _, id := range listed {
		cataloged[id.Full] = id.At
	}
	fulls, err := d.timestamps(ctx, manifestFolder)
	for _, full := range fulls {
		if i, found := slices.BinarySearchFunc(listed, &pb.BackupID{Full: full}, byChain); found && i < len(listed)-1 || full < catalog.KeptFrom {
			continue // a later chain had begun when the catalog was written
		}
		ats, err := d.timestamps(ctx, chainPath(manifestFolder, full))
		if err != nil {
			return contents{}, err
		}
		if len(ats) > 0 {
			note(catalog, &pb.BackupID{Full: full, At: ats[len(ats)-1]})
		}
	}
	if len(catalog.Newest) == 0 && isMissing(damage) {
		damage = nil
	}
	return contents{catalog, damage, cataloged}, err
}

// byAge returns the newest backup of each chain, the latest first. A chain gets increments while the next one's full backup is being written.
func (c contents) byAge() []*pb.BackupID {
	return slices.SortedFunc(slices.Values(c.Newest), func(a, b *pb.BackupID) int { return cmp.Compare(b.At, a.At) })
}

// newest returns the newest backup of the newest chain, or nil.
func (c contents) newest() *pb.BackupID {
	if len(c.Newest) == 0 {
		return nil
	}
	return c.Newest[len(c.Newest)-1]
}
