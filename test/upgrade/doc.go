// Package upgrade runs nodes and commands of the last release beside those of this build.
//
// It builds that release from the repository's history.
package upgrade
