//go:build !integration

package tier

const integration = false
