package raftlog

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	benchGroups     = 1000
	benchEntryBytes = 320
	benchKeepBytes  = 64 << 20
)

// files is a log as the store's loop uses it.
type files struct {
	*Log
	groups []*Group
}

func openFiles(dir string) *files {
	f := &files{Log: must(Open(Options{FS: vfs.Default, Dir: dir}))}
	for i := range uint64(benchGroups) {
		f.groups = append(f.groups, f.Group(i, 1, 0, 0))
	}
	return f
}

func (f *files) add(group int, hs HardState, e *pb.LogEntry) {
	f.groups[group].Append(hs, []*pb.LogEntry{e})
	f.groups[group].Release(hs.Commit)
}

// trim says that all is flushed, and drops what is older than benchKeepBytes.
func (f *files) trim() {
	for _, g := range f.groups {
		g.Flushed(g.state.Commit)
	}
	must(0, f.Reclaim(benchKeepBytes))
}

// BenchmarkSteady offers entries at a fixed rate, for -benchtime, and reports what they cost and how long they
// take to become durable.
func BenchmarkSteady(b *testing.B) {
	for _, rate := range []int{2_000, 20_000, 200_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) { steady(b, openFiles(b.TempDir()), rate) })
	}
}

func steady(b *testing.B, log *files, rate int) {
	var mu sync.Mutex
	began := map[uint64]time.Time{} // when each unsynced seal's first entry was appended
	var waits []time.Duration
	wake, done := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(done)
		for range wake {
			durable := must(log.Sync())
			mu.Lock()
			for sequence, at := range began {
				if sequence <= durable {
					waits = append(waits, time.Since(at))
					delete(began, sequence)
				}
			}
			mu.Unlock()
		}
	}()

	noise := make([]byte, 1<<20)
	must(rand.Read(noise))
	cpu, written := usage()
	start, trimmed, n := time.Now(), time.Now(), 0
	for b.Loop() {
		time.Sleep(time.Millisecond)
		now := time.Now()
		for ; n < int(now.Sub(start).Seconds()*float64(rate)); n++ {
			e := entry(uint64(n/benchGroups+1), 1, noise[n*331%(len(noise)-benchEntryBytes):][:benchEntryBytes])
			log.add(n%benchGroups, HardState{Term: e.Term, Commit: e.Index - 1}, e)
		}
		if now.Sub(trimmed) > time.Second {
			trimmed = now
			log.trim()
		}
		mu.Lock()
		began[log.Seal()] = now
		mu.Unlock()
		select {
		case wake <- struct{}{}:
		default:
		}
	}
	close(wake)
	<-done
	check(b, log.Close())
	cpuAfter, writtenAfter := usage()
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/float64(n), "cpu-µs/entry")
	b.ReportMetric(float64(writtenAfter-written)/float64(n), "disk-B/entry")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}

// usage returns the processor time that this process has used, and the bytes that it has sent to disk.
func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

// BenchmarkAppend is the part that the store's loop pays for an entry.
func BenchmarkAppend(b *testing.B) {
	f := openFiles(b.TempDir())
	defer f.Close()
	e := entry(0, 1, make([]byte, benchEntryBytes))
	hs := HardState{Term: e.Term, Commit: e.Index}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		e.Index = uint64(n/benchGroups + 1)
		f.add(n%benchGroups, hs, e)
		if n%8000 == 0 {
			f.Seal()
			b.StopTimer()
			must(f.Sync())
			f.trim()
			b.StartTimer()
		}
	}
}

// BenchmarkOpen recovers 256 MiB of small entries.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	f := openFiles(dir)
	for n := 0; f.Bytes() < 256<<20; n++ {
		f.add(n%benchGroups, HardState{}, entry(uint64(n/benchGroups+1), 1, make([]byte, benchEntryBytes)))
		if n%1000 == 0 {
			f.Seal()
			must(f.Sync())
		}
	}
	check(b, f.Close())
	for b.Loop() {
		check(b, must(Open(Options{FS: vfs.Default, Dir: dir})).Close())
	}
}
