package limits

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A get asks for room only once it has read its values.
func TestLargeGetsPassTheMemoryLimit(t *testing.T) {
	const memory = 256 * mib
	l := newRig(t, devcluster.Options{Nodes: 1, NodeArgs: withMemory(memory)}).newLedger()
	var all [][]byte
	for i := range 11 {
		all = append(all, []byte(strconv.Itoa(i)))
		l.must(l.write(keys.MaxValue, strconv.Itoa(i)))
	}
	stop := l.repeat(16, func(int, int) error {
		if _, _, err := l.GetMany(t.Context(), all, client.Current); !errors.Is(err, client.ErrOverloaded) {
			return err
		}
		return nil
	})
	time.Sleep(5 * time.Second)
	stop()
	var verdict error
	if peak := l.node(0).PeakMemory; peak > memory {
		verdict = fmt.Errorf("the node peaked at %d MiB", peak/mib)
	}
	knownbug.Shows(t, "peaked", verdict)
}
