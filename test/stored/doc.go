// Package stored checks that data folders written by earlier builds open whole.
//
// Each archive in testdata is the folder of a node, with the answers that its build gave. Those in
// testdata/unfinished also have unsettled markers, prepared transactions and a prepared fence.
// Never change one. Add more with each release, and whenever what is stored changes:
//
//	go test ./test/stored -run Save -save NAME -save-unfinished NAME
package stored
