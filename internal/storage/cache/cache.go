// Package cache holds the latest versions of recently used keys, in front of the storage engine.
//
// Entries are packed into chunks of plain bytes and found through a table of integers, so the
// garbage collector has nothing to trace. Chunks are allocated as they are needed. Once the limit
// is reached they are reused in turn: an entry that has been read since the last turn stays, and
// the others make room (the CLOCK policy).
package cache

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	chunkBytes    = 64 << 10
	maxEntryBytes = chunkBytes / 4
	// indexBytes is what one entry costs in the hash table, at its lowest load.
	indexBytes = 26
	// maxSweeps bounds the work of one insertion when every entry has been read.
	maxSweeps = 4
	putSlots  = 4096
	// A shard is large enough that its last, unused part of a chunk hardly counts.
	leastShardBytes, maxShards = 16 * chunkBytes, 256
)

// Cache maps (epoch, key) to a version. One Cache is not safe for concurrent use, but those that Share returns may be used beside it.
type Cache struct {
	*memory
	// puts counts calls of Put, and lastPut has the count at the latest one for each class of hashes.
	puts    uint64
	lastPut [putSlots]uint64
}

// memory is divided by the keys' hashes, and not among its users, so that one busy user can fill it all.
type memory struct {
	shards []shard
	epochs atomic.Uint64
}

type shard struct {
	mu     sync.Mutex
	limit  int
	chunks [][]byte
	head   int // the chunk being filled
	// hashTable maps a hash to chunk*chunkBytes+offset. Two keys with one hash evict each other.
	hashTable hashTable
	_         [48]byte // to fill two lines of a processor's cache
}

// New returns a cache that grows to about the given size.
func New(bytes int) *Cache {
	shards := make([]shard, min(max(bytes/leastShardBytes, 1), maxShards))
	for i := range shards {
		shards[i].limit, shards[i].hashTable = bytes/len(shards), newIndex()
	}
	return &Cache{memory: &memory{shards: shards}}
}

// Share returns another cache in the same memory. Each epoch must be used through only one of them.
func (c *Cache) Share() *Cache { return &Cache{memory: c.memory} }

// NewEpoch returns one that has no entries.
func (m *memory) NewEpoch() uint64 { return m.epochs.Add(1) }

func (m *memory) shardOf(h uint64) *shard { return &m.shards[h>>32*uint64(len(m.shards))>>32] }

func hash(epoch uint64, key []byte) uint64 { return xxhash.Sum64(key) ^ epoch*0x9e3779b97f4a7c15 }

func (c *shard) entry(position int) entry {
	return entry(c.chunks[position/chunkBytes][position%chunkBytes:])
}

// Get returns a copy of the key's version, or nil if it is not held.
func (c *Cache) Get(epoch uint64, key []byte) *pb.Version {
	h := hash(epoch, key)
	return c.shardOf(h).get(h, epoch, key)
}

func (c *shard) get(h, epoch uint64, key []byte) *pb.Version {
	c.mu.Lock()
	defer c.mu.Unlock()
	position, ok := c.hashTable.get(h)
	if !ok {
		return nil
	}
	e := c.entry(position)
	if e.epoch() != epoch || !bytes.Equal(e.key(), key) {
		return nil
	}
	e[flagsAt] |= flagRead
	return e.version()
}

// Put records a write. If the version is too large to hold, the key is forgotten instead.
func (c *Cache) Put(epoch uint64, key []byte, v *pb.Version) {
	h := hash(epoch, key)
	c.puts++
	c.lastPut[h%putSlots] = c.puts
	c.shardOf(h).set(h, epoch, key, v)
}

// Ticket returns a token for Fill. Take it no later than the view of storage that will be read.
func (c *Cache) Ticket() uint64 { return c.puts }

// Fill records a version read from storage, unless the key may have been Put since the ticket was taken.
func (c *Cache) Fill(ticket, epoch uint64, key []byte, v *pb.Version) {
	if h := hash(epoch, key); c.lastPut[h%putSlots] <= ticket {
		c.shardOf(h).set(h, epoch, key, v)
	}
}

func (c *shard) set(h, epoch uint64, key []byte, v *pb.Version) {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := entrySize(key, v)
	if position, ok := c.hashTable.get(h); ok {
		e := c.entry(position)
		if size <= e.size() && e.size() <= 2*size {
			e.fill(epoch, key, v)
			return
		}
		e[flagsAt] = flagDead
		c.hashTable.delete(h)
	}
	if size > maxEntryBytes || c.limit <= 0 {
		return
	}
	position := c.allocate(size)
	c.hashTable.set(h, position)
	e := c.entry(position)
	e.init(size)
	e.fill(epoch, key, v)
}

// allocate returns the position of size free bytes.
func (c *shard) allocate(size int) int {
	for sweeps := 1; len(c.chunks) == 0 || len(c.chunks[c.head])+size > chunkBytes; sweeps++ {
		if len(c.chunks) == 0 || (len(c.chunks)+1)*chunkBytes+c.hashTable.len*indexBytes <= c.limit {
			c.head = len(c.chunks)
			c.chunks = append(c.chunks, make([]byte, 0, chunkBytes))
		} else {
			c.head = (c.head + 1) % len(c.chunks)
			c.sweep(sweeps < maxSweeps)
		}
	}
	used := len(c.chunks[c.head])
	c.chunks[c.head] = c.chunks[c.head][:used+size]
	return c.head*chunkBytes + used
}

// sweep empties the head chunk. With spare, entries read since the last sweep move to its front instead.
func (c *shard) sweep(spare bool) {
	chunk, kept := c.chunks[c.head], 0
	for offset := 0; offset < len(chunk); {
		e := entry(chunk[offset:])
		size := e.size()
		offset += size
		if e[flagsAt]&flagDead != 0 {
			continue
		}
		h := hash(e.epoch(), e.key())
		if !spare || e[flagsAt]&flagRead == 0 {
			c.hashTable.delete(h)
			continue
		}
		e[flagsAt] &^= flagRead
		c.hashTable.set(h, c.head*chunkBytes+kept)
		kept += copy(chunk[kept:], e[:size])
	}
	c.chunks[c.head] = chunk[:kept]
}
