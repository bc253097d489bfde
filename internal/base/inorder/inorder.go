// Package inorder spreads the work on a stream over several cores, and keeps the stream's order.
// It is for parsing and printing millions of rows, where one core would be slower than the cluster.
package inorder

import (
	"iter"
	"runtime"
)

// Map yields f of each item, with a few calls of f running ahead. An error in items is yielded
// after the results before it, and ends the stream. The caller's goroutine reads items.
func Map[In, Out any](items iter.Seq2[In, error], f func(In) Out) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		var running []chan Out
		drainTo := func(n int) bool {
			for ; len(running) > n; running = running[1:] {
				if !yield(<-running[0], nil) {
					return false
				}
			}
			return true
		}
		ahead := min(runtime.GOMAXPROCS(0), 8)
		for item, err := range items {
			if err != nil {
				if drainTo(0) {
					yield(*new(Out), err)
				}
				return
			}
			result := make(chan Out, 1)
			running = append(running, result)
			go func() { result <- f(item) }()
			if !drainTo(ahead) {
				return
			}
		}
		drainTo(0)
	}
}

// Batches groups items until their sizes add up to limit. An error ends the stream, after a last short batch.
func Batches[T any](items iter.Seq2[T, error], limit int, size func(T) int) iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) {
		var batch []T
		var failure error
		total := 0
		for item, err := range items {
			if failure = err; err != nil {
				break
			}
			batch = append(batch, item)
			if total += size(item); total >= limit {
				if !yield(batch, nil) {
					return
				}
				batch, total = make([]T, 0, len(batch)), 0
			}
		}
		if (len(batch) == 0 || yield(batch, nil)) && failure != nil {
			yield(nil, failure)
		}
	}
}
