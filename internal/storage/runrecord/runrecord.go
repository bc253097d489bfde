// Package runrecord keeps what a running node leaves for its next process, in the machine's memory and not on its disk.
//
// A disk cannot show that it is the latest, because an old copy looks just as it once did. A record that is kept elsewhere
// can: it outlasts a crash of the process, and is neither copied nor restored with the disk. It ends with the machine,
// after which the node has to ask its neighbours. Package consensus has the rule that uses it.
package runrecord

import (
	"bytes"
	"sync/atomic"
)

// Counters are the part of a record that changes too often for a system call. A store is in the record as soon as it is made.
type Counters struct {
	// Incarnation is the boot id of the process that keeps the record, or 0 if the record is void.
	Incarnation atomic.Uint64
	// Synced is the length of the durable Raft log. It is stored before anything in that is acknowledged.
	Synced atomic.Uint64
	// Turn is the last turn in which a packet may have left.
	Turn atomic.Uint64
	// Epoch is the number of the timekeepers' epoch on the disk. It is stored before the node says that it has that one.
	Epoch atomic.Uint64
}

// Part names a part of the record that is replaced whole.
type Part int

// The parts. Only the last may be over a megabyte.
const (
	Clocks Part = iota
	Replicas
	parts
)

// Record is one node's record. Load and Save must not be called concurrently.
type Record interface {
	Counters() *Counters
	// Load returns what was last saved, or nil if that is not intact.
	Load(Part) []byte
	Save(Part, []byte) error
}

// Memory is a record that lasts only as long as it is referred to: for a simulated machine, or one with nowhere to keep a File.
type Memory struct {
	counters Counters
	parts    [parts][]byte
}

// Counters implements Record.
func (m *Memory) Counters() *Counters { return &m.counters }

// Load implements Record.
func (m *Memory) Load(p Part) []byte { return m.parts[p] }

// Save implements Record.
func (m *Memory) Save(p Part, data []byte) error {
	m.parts[p] = bytes.Clone(data)
	return nil
}
