package rows

import "sync"

const (
	// BufferBytes is the least capacity of a Buffer: a full page, and room for the row that fills it.
	BufferBytes = 1<<20 + 32<<10
	// A page's rows start a little way into the response that holds them, so a buffer that comes back
	// as those rows has lost some of its front. A new one has this much to lose.
	wearBytes = 32 << 10
)

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, BufferBytes+wearBytes)) }}

// Buffer returns empty space for a long page. A fresh megabyte for each would have to be cleared,
// perhaps faulted in, and collected.
func Buffer() []byte { return *buffers.Get().(*[]byte) }

// Recycle takes back a page's rows, and their spare capacity, if they are the size of a Buffer.
// Nobody may use that memory again. Calling it is optional.
func Recycle(rows []byte) {
	if size := cap(rows); size >= BufferBytes && size <= BufferBytes+wearBytes {
		buffers.Put(new(rows[:0]))
	}
}
