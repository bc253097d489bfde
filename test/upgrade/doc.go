// Package upgrade takes clusters of real processes from each release to this build, and from this build to a pretended next one.
//
// It builds the releases from the repository's history, some with the Go programs in testdata.
package upgrade
