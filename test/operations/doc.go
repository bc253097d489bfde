// Package operations tests that a cluster of real processes runs itself, with `ebb drill` as checked load.
//
// The tests that take minutes need a build tag, and log their figures:
//
//	go test -tags integration,long -timeout 30m -v ./test/operations
package operations
