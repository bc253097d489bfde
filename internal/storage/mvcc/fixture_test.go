package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// gone is the value that fixture.put takes to mean a deletion.
const gone = "(gone)"

// fixture is an engine in memory with one replica of every user key.
type fixture struct {
	t      testing.TB
	fs     *vfs.MemFS
	engine *Engine
	view   View
}

func newFixture(t testing.TB) *fixture { return openFixture(t, vfs.NewCrashableMem()) }

func openFixture(t testing.TB, fs *vfs.MemFS) *fixture {
	engine, err := Open(Options{FS: fs, Dir: "data", ManualFlush: true})
	f := &fixture{t: t, fs: fs, engine: engine}
	f.must(err)
	t.Cleanup(func() { f.must(engine.Close()) })
	return f
}

// crashed opens what a power cut would leave.
func (f *fixture) crashed() *fixture { return openFixture(f.t, f.fs.CrashClone(vfs.CrashCloneCfg{})) }

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) commit(fill func(*Batch)) {
	b := f.engine.NewBatch()
	fill(b)
	f.must(b.Commit())
}

func (f *fixture) put(key string, at int64, value, tag string) {
	v := Stored{Tag: tag}
	if value != gone {
		v.Exists, v.Value = true, []byte(value)
	}
	f.commit(func(b *Batch) { b.Write(User, []byte(key), at, v) })
}

// fill writes count keys with the given prefix, each with a value of the given size.
func (f *fixture) fill(prefix string, count int, at int64, size int) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, size)
	f.commit(func(b *Batch) {
		for i := range count {
			_, _ = random.Read(value) // so that compression leaves the size as it is
			b.Write(User, fmt.Appendf(nil, "%s%06d", prefix, i), at, Stored{Exists: true, Value: value})
		}
	})
}

// rewind adds a marker over every key. Its job is its timestamp.
func (f *fixture) rewind(at, to int64, onlyTag string) {
	f.view.Markers = append(f.view.Markers, &pb.Marker{Spans: []*pb.Span{keys.All()}, At: at, To: to, OnlyTag: onlyTag, Job: uint64(at)})
}

func (f *fixture) read(use func(*Reader)) {
	f.t.Helper()
	r, err := f.engine.NewReader(f.view)
	f.must(err)
	defer func() { f.must(r.Close()) }()
	use(r)
}

// want checks a key as of a time against "value@timestamp tag", or "never".
func (f *fixture) want(key string, at int64, want string) {
	f.t.Helper()
	var v *pb.Version
	var err error
	f.read(func(r *Reader) { v, err = r.Get([]byte(key), at) })
	f.must(err)
	got := fmt.Sprintf("%s@%d", v.Value, v.At)
	if v.At == 0 {
		got = "never"
	} else if !v.Exists {
		got = gone + got
	}
	if v.Tag != "" {
		got += " " + v.Tag
	}
	if got != want {
		f.t.Errorf("%s as of %d is %.80q, want %q", key, at, got, want)
	}
}

// pass runs a background pass to its end, and calls afterStep after each step.
func (f *fixture) pass(step func(r *Reader, from []byte) (*Edits, []byte, error), afterStep func()) (steps int) {
	for from := []byte(nil); steps == 0 || from != nil; steps++ {
		f.read(func(r *Reader) {
			edits, resume, err := step(r, from)
			f.must(err)
			f.commit(func(b *Batch) { b.Apply(edits) })
			from = resume
		})
		afterStep()
	}
	return steps
}

// throughSettling runs check now, after each small step of settling, and once no marker is left.
func (f *fixture) throughSettling(check func()) {
	for check(); len(f.view.Markers) > 0; check() {
		f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) { return r.Settle(from, 1) }, check)
		f.view.Markers = f.view.Markers[1:]
	}
}

func (f *fixture) collect(since, upTo int64, budget int, afterStep func()) (steps int) {
	return f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) { return r.Collect(from, since, upTo, budget) }, afterStep)
}

// reclaim does what a quiet engine with room on its disk would, until garbage has gone. Pebble's estimates take a while.
func (f *fixture) reclaim(gone func() bool) {
	f.engine.upkeep.stop()
	for began := time.Now(); !gone() && time.Since(began) < 20*time.Second; {
		f.must(f.engine.upkeep.reclaim(f.t.Context(), func() bool { return true }))
		time.Sleep(10 * time.Millisecond)
	}
}

// stored counts the versions on disk.
func (f *fixture) stored() (count int) {
	lower, upper := User.bounds(nil)
	it, err := f.engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	f.must(err)
	for it.First(); it.Valid(); it.Next() {
		count++
	}
	f.must(it.Close())
	return count
}

const latest = math.MaxInt64
