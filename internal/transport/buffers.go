package transport

import (
	"math/bits"
	"sync"
)

// BufferPool recycles buffers by powers of two, and does not clear them. Buffers over 2 MiB
// are not kept, for rounding those up wastes more than reuse saves.
type BufferPool [22]sync.Pool

// Buffers is the process's pool.
var Buffers = new(BufferPool)

// minBuffer is above the size at which gRPC, which etcd's protocol uses, stops giving buffers back.
const minBuffer = 2 << 10

// Get returns a buffer of a length.
func (p *BufferPool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, minBuffer) - 1))
	if class >= len(p) {
		return new(make([]byte, length))
	}
	if buf, ok := p[class].Get().(*[]byte); ok {
		*buf = (*buf)[:length]
		return buf
	}
	return new(make([]byte, length, 1<<class))
}

// Put takes back a buffer that came from Get.
func (p *BufferPool) Put(buf *[]byte) {
	if class := bits.Len(uint(cap(*buf) - 1)); class < len(p) && cap(*buf) == 1<<class {
		p[class].Put(buf)
	}
}

// reserve returns buf, or a larger buffer with its bytes, so that the capacity is at least size.
func (p *BufferPool) reserve(buf *[]byte, size int) *[]byte {
	if cap(*buf) >= size {
		return buf
	}
	larger := p.Get(size)
	*larger = append((*larger)[:0], *buf...)
	p.Put(buf)
	return larger
}
