// Package stored checks that data folders written by earlier builds open whole.
//
// Each archive in testdata is the folder of a node that was killed, with the answers that it gave.
// Never change one. Add one with each release, and whenever what is stored changes:
//
//	go test ./test/stored -save NAME
package stored
