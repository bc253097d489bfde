//go:build integration

package limits

import (
	"errors"
	"io"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// loadLargest writes the largest value to so many keys, and returns them.
func (l *ledger) loadLargest(count int) (all [][]byte) {
	for i := range count {
		all = append(all, []byte(strconv.Itoa(i)))
		l.must(l.write(keys.MaxValue, strconv.Itoa(i)))
	}
	return all
}

func (l *ledger) readMany(db *client.Client, all [][]byte, at client.Timestamp) error {
	versions, _, err := db.GetMany(l.Context(), all, at)
	for i, v := range versions {
		err = errors.Join(err, l.judge(string(all[i]), v.Value))
	}
	return err
}

//ci:alone a node's peak of memory rises when its garbage collector is short of CPU
func TestLargeGetsKeepToTheMemoryLimit(t *testing.T) {
	const memory = 256 * mib
	l := newRig(t, devcluster.Options{Nodes: 1, NodeArgs: withMemory(memory)}).newLedger()
	all := l.loadLargest(11)
	var served atomic.Int64
	stop := l.repeat(16, func(int, int) error {
		err := l.readMany(l.Client, all, client.Current)
		if err == nil {
			served.Add(1)
		} else if errors.Is(err, client.ErrOverloaded) {
			return nil
		}
		return err
	})
	time.Sleep(5 * time.Second)
	stop()
	t.Log(served.Load(), "were served")
	l.must(atLeast(int(served.Load()), 3, "gets served"))
	l.checkMemory(memory)
}

// slowLink carries connections to an address, and what comes back at a rate while that is not 0.
func slowLink(l net.Listener, to func() string, bytesPerSec *atomic.Int64) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", to())
		if err != nil {
			_ = near.Close()
			continue
		}
		go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
		go func() {
			defer near.Close()
			for buf := make([]byte, 32*kib); ; {
				n, err := far.Read(buf)
				if rate := bytesPerSec.Load(); rate > 0 {
					time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
				}
				if _, unsent := near.Write(buf[:n]); err != nil || unsent != nil {
					return
				}
			}
		}()
	}
}

// The node has room for the values of one range at a time, so the other's are refused for longer than the timeout.
//
//ci:alone a stall of 2 s rightly times the read out
func TestGetOfManyOverASlowLink(t *testing.T) {
	t.Parallel()
	link, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	var rate atomic.Int64
	options := devcluster.Options{Dir: t.TempDir(), Nodes: 1, SplitKeys: [][]byte{[]byte("3")}, NodeArgs: func(int) []string {
		return []string{"--memory", "256MiB", "--advertise", link.Addr().String()}
	}}
	go slowLink(link, func() string {
		saved, _ := devcluster.Saved(options.Dir) // before the node is first dialled
		return strings.Join(saved, "")
	}, &rate)
	l := newRig(t, options).newLedger()
	all := l.loadLargest(6)
	db, err := client.Open(client.Options{Endpoints: []string{link.Addr().String()}, Timeout: 2 * time.Second})
	l.must(err)
	defer db.Close()
	rate.Store(3 * mib)
	l.must(l.readMany(db, all, client.AsOfNow))
}
