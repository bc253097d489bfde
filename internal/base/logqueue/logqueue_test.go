package logqueue

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestEveryLineIsWrittenInOrderOrCounted(t *testing.T) {
	const lines = 5000
	reader, pipe := io.Pipe()
	q := New(pipe, func(n int) { fmt.Fprintln(pipe, "dropped", n) })
	for i := range lines {
		fmt.Fprintf(q, "line %1000d\n", i)
	}
	q.Flush(time.Millisecond) // nobody reads yet
	go func() {
		q.Flush(time.Minute)
		fmt.Fprintln(q, "line", lines)
		q.Flush(time.Minute)
		pipe.Close()
	}()

	next, dropped := 0, 0
	for scanner := bufio.NewScanner(reader); scanner.Scan(); {
		var word string
		var n int
		if _, err := fmt.Sscan(scanner.Text(), &word, &n); err != nil || word == "line" && n != next {
			t.Fatalf("got %s %d (%v), want line %d", word, n, err, next)
		}
		if word == "dropped" {
			next, dropped = next+n, dropped+n
		} else {
			next++
		}
	}
	if next != lines+1 || dropped < lines/2 {
		t.Errorf("%d lines are accounted for, of which %d were dropped", next, dropped)
	}
}

func TestNothingFollowsTheLastLine(t *testing.T) {
	for _, before := range []int{0, 5000} { // the queue has room, and is full
		reader, pipe := io.Pipe()
		q := New(pipe, func(int) {})
		for i := range before {
			fmt.Fprintf(q, "line %1000d\n", i)
		}
		q.End([]byte("the reason\n"))
		fmt.Fprintln(q, "a later line")
		q.End([]byte("a later reason\n"))
		go func() {
			q.Flush(time.Minute)
			pipe.Close()
		}()
		if log, _ := io.ReadAll(reader); !bytes.HasSuffix(log, []byte("the reason\n")) {
			t.Errorf("after %d lines the log ends with %q", before, log[max(0, len(log)-50):])
		}
	}
}
