//go:build integration

package tier

const integration = true
