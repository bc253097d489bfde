// Package wide measures rewinds over very many ranges, and from very many callers, on real processes.
//
//	go test -tags integration ./test/wide -run - -bench . -benchtime 1x -nodes 30 -ranges 80000 -damaged 3000000 -rate 30000
package wide
