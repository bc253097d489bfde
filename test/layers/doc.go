// Package layers tests the shape of the source: which package may import which, and what the
// packages that run in the simulator must do without.
package layers
