package knob

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Stamps is the way of one client's request, in the wall clock's nanoseconds.
type Stamps struct {
	ID                                   uint64
	Kind, Sent, Read, Done, Written, Got int64
	Spent                                [7]time.Duration
	_                                    [2]int64
}

// Table has the latest of every eighth request, if EBB_STAMPS names a file.
var Table = func() []Stamps {
	const n = 1 << 18
	f, err := os.OpenFile(os.Getenv("EBB_STAMPS"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil || f.Truncate(n*128) != nil {
		return nil
	}
	b, err := syscall.Mmap(int(f.Fd()), 0, n*128, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	if err != nil {
		panic(err)
	}
	return unsafe.Slice((*Stamps)(unsafe.Pointer(&b[0])), n)
}()

var lastID atomic.Uint64

// NewID returns one that no other client of the process has.
func NewID() uint64 { return 1<<27 + lastID.Add(1) }

// Of returns a request's stamps, or nil.
func Of(id uint64) *Stamps {
	if Table == nil || id < 1<<27 || id%8 != 0 {
		return nil
	}
	return &Table[id/8%uint64(len(Table))]
}

// Now is the stamps' clock.
func Now() int64 { return time.Now().UnixNano() }
