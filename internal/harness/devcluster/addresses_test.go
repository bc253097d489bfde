package devcluster

import (
	"errors"
	"syscall"
	"testing"
)

func TestAddressIsKeptWhileNoNodeListens(t *testing.T) {
	var first, second Cluster
	if err := first.addAddress(); err != nil {
		t.Fatal(err)
	}
	defer second.Stop()
	if err := second.reserve(first.addresses[0]); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("another cluster asks for the address, and gets %v", err)
	}
	first.Stop()
	if err := second.reserve(first.addresses[0]); err != nil {
		t.Errorf("after Stop: %v", err)
	}
}
