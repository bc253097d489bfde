// Package gateway uses `ebb gateway` as an application's host would, in front of a secure cluster of real processes.
// test/etcd has its tests with etcd's clients, and the black-box test and the simulator run it under faults.
package gateway
