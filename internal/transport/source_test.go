package transport

import (
	"net"
	"testing"
)

func TestSourceOfAnotherFamilyDoesNotStopADial(t *testing.T) {
	t.Parallel()
	_, address := serve(t, plenty, Caller{Handle: echo})
	pool := NewPool(Config{LargePackets: plenty, Source: net.IPv6loopback})
	t.Cleanup(pool.Close)
	answered(t, pool, address, get([]byte("k")))
}
