// Package stored checks that data folders written by earlier builds open whole.
//
// Each archive in testdata is the folder of a node, with the answers that its build gave. Those in
// testdata/unfinished also have unsettled markers, prepared transactions and a prepared fence.
// Those named format1 are of release 0.1.0, and format2 of 0.2.0. Release 0.3.0 settles markers too
// soon to be stopped amid them, so its unfinished work is only in a killed node's log.
// Never change one. Add more with each release, and whenever what is stored changes:
//
//	go test -tags integration ./test/stored -run Save -save NAME -save-unfinished NAME -save-backup NAME
//
// The archives in testdata/backups are backups, with the answers that their cluster went on to give.
package stored
