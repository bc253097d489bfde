package budget

import "time"

// Class is a kind of work.
type Class int

// The classes, most urgent first.
const (
	// Repair is the reading for a rewind's plan or a preview.
	Repair Class = iota
	// Query is a read that evaluates expressions or lists transactions. Unlike the other reads it saves nothing up, since
	// no network holds it back: a burst would take every core. journal/filters-and-sums.md has the figures.
	Query
	// Scan is any other long read.
	Scan
	// Batch is a write of many keys, such as a piece of an import.
	Batch
	// Backup is the reading and compressing for a full backup. It saves nothing up, since nobody waits for its first second.
	// journal/backup-latency.md has the figures.
	Backup
	Snapshot
	Flush
	Compaction
	// Maintenance is settling, collection and rebuilding the index of changes.
	Maintenance
	// Settling is what the further workers of maintenance do after a rewind, and the building of secondary indexes. It never has a debt, so it only takes what requests can spare.
	Settling
	// Write is any other write. It waits only while some class has a debt over 1.
	Write
	// Classes is how many there are.
	Classes
)

// terms has each class's rank in line for the spare time, and its floor with no debt as a share of the cores.
//
// Batches rank with the flushes and compactions that they cause, so that they cannot run up a debt at others' expense.
// A repair's floor is high because its last reads are made with traffic fenced, which no other signal shows.
var terms = [Classes]struct {
	name  string
	rank  int
	floor float64
}{
	Repair:      {"repair", 0, 0.25},
	Query:       {"query", 1, 0.1},
	Scan:        {"scan", 1, 0.1},
	Batch:       {"batch", 2, 0.02},
	Backup:      {"backup", 2, 0.1},
	Snapshot:    {"snapshot", 2, 0.05},
	Flush:       {"flush", 2, 0.05},
	Compaction:  {"compaction", 2, 0.01},
	Maintenance: {"maintenance", 3, 0.01},
	Settling:    {"settling", 3, 0.01},
	Write:       {"write", 3, 0.01},
}

func (c Class) String() string { return terms[c].name }

func (c Class) saving() time.Duration {
	switch c {
	case Repair, Scan:
		return readSavingTime
	case Compaction:
		return turnSavingTime
	default:
		return savingTime
	}
}

func (c Class) writes() bool { return c == Batch || c == Write }
