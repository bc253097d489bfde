// Package tier sizes the searches that tests make. A plain go test runs a few seeds of each, so that it ends in
// minutes on a laptop. With -tags integration, as in CI, it runs them all.
package tier

// Size returns the size for this build.
func Size[T any](quick, full T) T {
	if integration {
		return full
	}
	return quick
}
