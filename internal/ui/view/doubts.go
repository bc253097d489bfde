package view

import (
	"iter"

	"github.com/ebbkv/ebb/client"
)

// Doubted yields doubtful transactions as a listing does, after passing over some.
func Doubted(d client.Doubts, skip int) iter.Seq2[client.Transaction, error] {
	return func(yield func(client.Transaction, error) bool) {
		for _, t := range d.Transactions[min(skip, len(d.Transactions)):] {
			if !yield(t, nil) {
				return
			}
		}
	}
}
