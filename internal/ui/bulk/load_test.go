package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// slowStore has a range for each first letter, and lets transactions overtake each other.
type slowStore struct {
	mu     sync.Mutex
	data   map[string]string
	failAt string // a value that is refused
}

var errRefused = errors.New("refused")

func (s *slowStore) Locate(_ context.Context, key []byte) (client.Span, error) {
	return client.Prefix(key[:1]), nil
}

func (s *slowStore) put(_ context.Context, _ string, rows []Row) (client.Timestamp, error) {
	time.Sleep(rand.N(2 * time.Millisecond))
	s.mu.Lock()
	defer s.mu.Unlock()
	writes := map[string]string{}
	for _, w := range rows {
		if _, twice := writes[string(w.Key)]; twice || w.Key[0] != rows[0].Key[0] {
			return 0, fmt.Errorf("%s is repeated, or in another range", w.Key)
		}
		if writes[string(w.Key)] = string(w.Value); string(w.Value) == s.failAt {
			return 0, errRefused
		}
	}
	maps.Copy(s.data, writes)
	return 1, nil
}

// numbered returns a file whose values are their line numbers.
func numbered(lines int, key func(line int) string) (file string, want map[string]string) {
	var out strings.Builder
	want = map[string]string{}
	for line := 1; line <= lines; line++ {
		k := key(line)
		want[k] = strconv.Itoa(line)
		fmt.Fprintf(&out, "{\"key\":%q,\"value\":%d}\n", k, line)
	}
	return out.String(), want
}

func TestLastRowWins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	file, want := numbered(5000, func(int) string { return fmt.Sprintf("%c%d", 'a'+random.IntN(8), random.IntN(20)) })
	store := &slowStore{data: map[string]string{}}
	l := Loader{store: store, waveBytes: 5000}
	if err := l.Load(t.Context(), Read(strings.NewReader(file), ReadOptions{})); err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(store.data, want) || l.Rows.Load() != 5000 || l.Done != 5000 {
		t.Errorf("%d rows to line %d gave %v, want %v", l.Rows.Load(), l.Done, store.data, want)
	}
}

func TestFailureBoundsWhatWasWritten(t *testing.T) {
	file, want := numbered(1000, func(line int) string { return fmt.Sprintf("%c%d", 'a'+line%8, line) })
	for name, c := range map[string]struct{ file, failAt string }{"refused": {file, "700"}, "bad row": {file + "{", ""}} {
		store := &slowStore{data: map[string]string{}, failAt: c.failAt}
		l := Loader{store: store, waveBytes: 5000}
		if err := l.Load(t.Context(), Read(strings.NewReader(c.file), ReadOptions{})); err == nil || l.Done < 600 {
			t.Fatalf("%s: %v after line %d", name, err, l.Done)
		}
		for key, value := range want {
			line, _ := strconv.Atoi(value)
			_, written := store.data[key]
			if line <= l.Done && !written || written && (line > l.Tried || key < string(l.Keys.First) || key > string(l.Keys.Last)) {
				t.Fatalf("%s: line %d written: %v; done %d, tried %d, keys %s to %s", name, line, written, l.Done, l.Tried, l.Keys.First, l.Keys.Last)
			}
		}
	}
}

// doubtfulStore refuses the keys that start with a, and loses its answer about the others, which is learned later.
type doubtfulStore struct {
	slowStore
	sent chan struct{}
}

func (s *doubtfulStore) put(_ context.Context, _ string, rows []Row) (client.Timestamp, error) {
	if rows[0].Key[0] == 'a' {
		<-s.sent
		return 0, errRefused
	}
	close(s.sent)
	time.Sleep(100 * time.Millisecond)
	return 0, client.ErrUnknownOutcome
}

func TestFirstFailureHidesNoDoubt(t *testing.T) {
	file, _ := numbered(2, func(line int) string { return string(rune('a' + line%2)) })
	l := Loader{store: &doubtfulStore{sent: make(chan struct{})}, waveBytes: 5000}
	if err := l.Load(t.Context(), Read(strings.NewReader(file), ReadOptions{})); err == nil || !l.InDoubt.Load() {
		t.Errorf("the error is %v, and in doubt: %v", err, l.InDoubt.Load())
	}
}
