package inorder

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"
)

func TestOrderIsKeptAndAnErrorComesLast(t *testing.T) {
	var want []int
	numbers := func(yield func(int, error) bool) {
		for i := range 200 {
			want = append(want, i)
			yield(i, nil)
		}
		yield(0, io.ErrUnexpectedEOF)
	}
	var got []int
	var last error
	for batch, err := range Map(Batches(numbers, 3, func(int) int { return 1 }), func(batch []int) []int {
		time.Sleep(time.Duration(batch[0]%7) * 100 * time.Microsecond)
		return batch
	}) {
		got, last = append(got, batch...), err
	}
	if !slices.Equal(got, want) || !errors.Is(last, io.ErrUnexpectedEOF) {
		t.Errorf("got %v, then %v", got, last)
	}
}

func TestReadsOnlyALittleAhead(t *testing.T) {
	read := 0
	endless := func(yield func(int, error) bool) {
		for yield(read, nil) {
			read++
		}
	}
	Map(endless, func(i int) int { return i })(func(int, error) bool { return false })
	if read > 8 {
		t.Errorf("read %d items to yield one", read)
	}
}
