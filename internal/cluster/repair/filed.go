package repair

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Most ledgers are kept only so that the account can say which keys end below zero, or exist only through adds. There is one for
// each such counter or balance, so there may be millions. Nothing changes one but reading its whole chain again, and so they
// are filed in the plan's tables.

// filed has those ledgers.
type filed struct {
	files spill.List[file]
	keys  spill.List[byte]
	steps spill.List[step]
	// latest finds a key's file. An entry's transaction is two hashes of the key, and its flags are the file's number.
	latest slots
}

// file is a ledger whose key and steps lie in the lists.
type file struct {
	base                 chain.Value
	firstByte, firstStep int
	bytes, steps         uint32
	// gone is the ledger's. replaced says that the key has been read again.
	gone, replaced bool
}

func (f *filed) init(tables *spill.Store) {
	f.files, f.keys, f.steps = spill.Make[file](tables, 0), spill.Make[byte](tables, 0), spill.Make[step](tables, 0)
	f.latest.entries = spill.Make[entry](tables, 0)
}

func hashesOf(key []byte) transaction {
	var second xxhash.Digest
	second.ResetWithSeed(1)
	_, _ = second.Write(key) // it never fails
	return transaction{xxhash.Sum64(key), int64(second.Sum64() | 1)}
}

// drop forgets a key's ledger, if it has been filed.
func (f *filed) drop(key []byte) {
	if f.latest.used == 0 {
		return
	} else if e := f.latest.get(hashesOf(key)); e.at != 0 {
		old := f.files.Get(int(e.flags))
		old.replaced = true
		f.files.Set(int(e.flags), old)
	}
}

// add files a ledger whose key has none.
func (f *filed) add(l *ledger) {
	n := f.files.Push(file{base: l.base, firstByte: f.keys.Len(), firstStep: f.steps.Len(), bytes: uint32(len(l.key)), steps: uint32(len(l.steps)), gone: l.gone})
	f.keys.Append(l.key)
	f.steps.Append(l.steps)
	f.latest.set(entry{transaction: hashesOf(l.key), flags: uint32(n)})
}

// eachLedger yields the ledgers that are kept in memory, and then the filed ones. Each of those is valid until the next.
func (ls *ledgers) eachLedger() iter.Seq[*ledger] {
	return func(yield func(*ledger) bool) {
		for _, l := range ls.kept {
			if !yield(l) {
				return
			}
		}
		var l ledger
		for f := range ls.filed.files.All() {
			if f.replaced {
				continue
			}
			l.base, l.gone = f.base, f.gone
			l.key, l.steps = slices.Grow(l.key[:0], int(f.bytes))[:f.bytes], slices.Grow(l.steps[:0], int(f.steps))[:f.steps]
			ls.filed.keys.Read(f.firstByte, l.key)
			if ls.filed.steps.Read(f.firstStep, l.steps); !yield(&l) {
				return
			}
		}
	}
}
