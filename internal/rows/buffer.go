package rows

import "sync"

// BufferBytes is the capacity of a Buffer: a full page, and room for the row that fills it.
const BufferBytes = 1<<20 + 32<<10

var buffers = sync.Pool{New: func() any { return new([BufferBytes]byte) }}

// Buffer returns empty space for a long page's rows. A fresh megabyte for each page would have to be
// cleared, perhaps faulted in, and collected.
func Buffer() []byte { return buffers.Get().(*[BufferBytes]byte)[:0] }

// Recycle takes back rows that nobody will read again, if they are in a Buffer. Calling it is optional.
func Recycle(rows []byte) {
	if cap(rows) == BufferBytes {
		buffers.Put((*[BufferBytes]byte)(rows[:BufferBytes]))
	}
}
