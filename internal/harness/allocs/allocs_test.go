package allocs

import "testing"

const size = 1 << 20

var sink []byte

//go:noinline
func allocate(depth int) {
	if depth > 0 {
		allocate(depth - 1)
	} else {
		sink = make([]byte, size)
	}
}

func TestOnlyTheCallsOwnBytesCount(t *testing.T) {
	for _, c := range []struct {
		name            string
		call            func()
		except          []string
		allocated, held int
	}{
		{"garbage", func() { allocate(0); allocate(0); allocate(0) }, nil, 3, 1},
		{"a deep stack", func() { allocate(100) }, nil, 1, 1},
		{"an exception", func() { allocate(0) }, []string{"allocs.allocate"}, 0, 0},
		{"another goroutine", func() {
			done := make(chan struct{})
			go func() { allocate(0); close(done) }()
			<-done
		}, nil, 0, 0},
	} {
		if got := Of(c.call, c.except...); got.Allocated/size != c.allocated || got.Held/size != c.held {
			t.Errorf("%s: got %+v, want %d and %d MiB", c.name, got, c.allocated, c.held)
		}
	}
}

func TestSmallObjectsAreNotSampled(t *testing.T) {
	kept := make([]*[64]byte, 1000)
	got := Of(func() {
		for i := range kept {
			kept[i] = new([64]byte)
		}
	})
	if want := 64 * len(kept); got != (Bytes{want, want}) || kept[0] == nil {
		t.Errorf("got %+v, want %d of each", got, want)
	}
}
