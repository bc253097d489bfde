// Package limits takes clusters of real processes to their edges: full disks, damaged files, splits,
// long histories and the largest requests.
//
// The tests that take long need a build tag, and log their figures. Those of full disks mount a tmpfs,
// and are skipped without the right to.
//
//	go test -tags integration,long -timeout 30m -v ./test/limits
//	go test -tags integration,long -run '^$' -bench . -benchtime 1x ./test/limits
package limits
