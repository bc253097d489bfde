package pb

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// CommitKey is a CommitID as a comparable value.
type CommitKey struct {
	At               int64
	Client, Sequence uint64
}

// CommitKeyOf returns the commit that made a version, given what is stored with it.
func CommitKeyOf(at int64, tag string, client, sequence uint64) CommitKey {
	if rewind := RewindOfTag(tag); rewind != 0 {
		return CommitKey{At: at, Sequence: rewind}
	}
	return CommitKey{at, client, sequence}
}

// RewindOfTag is the reverse of RewindTag. It returns 0 for a client's tag.
func RewindOfTag(tag string) uint64 {
	digits, found := strings.CutPrefix(tag, RewindTagPrefix)
	if !found {
		return 0
	}
	id, _ := strconv.ParseUint(digits, 10, 64) // no client may use the prefix
	return id
}

// Compare gives the order in which a change feed lists commits.
func (k CommitKey) Compare(other CommitKey) int {
	if k.At != other.At {
		return cmp.Compare(k.At, other.At)
	}
	return cmp.Or(cmp.Compare(k.Client, other.Client), cmp.Compare(k.Sequence, other.Sequence))
}

// ID returns the key as a message.
func (k CommitKey) ID() *CommitID { return &CommitID{At: k.At, Client: k.Client, Sequence: k.Sequence} }

// Key returns the id as a value.
func (id *CommitID) Key() CommitKey { return CommitKey{id.GetAt(), id.GetClient(), id.GetSequence()} }

// Commit returns the transaction or rewind that made the version.
func (v *KeyVersion) Commit() CommitKey { return CommitKeyOf(v.At, v.Tag, v.Client, v.Sequence) }

// Has reports whether a version is in the partition. A nil partition has them all.
// Stored cursors rely on the result, so it must never change.
func (p *Partition) Has(key []byte, at int64) bool {
	if p.GetCount() <= 1 {
		return true
	}
	var stamp [8]byte
	if !p.ByKey {
		key = binary.BigEndian.AppendUint64(stamp[:0], uint64(at))
	}
	return xxhash.Sum64(key)%uint64(p.Count) == uint64(p.Index)
}

// Version returns v as users see it. A nil one is a key that was never written.
func (v *KeyVersion) Version() *Version {
	if v == nil {
		return nil
	}
	return &Version{At: v.At, Exists: v.Exists, Value: v.Value, Tag: v.Tag, User: v.User, Added: v.Added, Amount: v.Amount}
}
