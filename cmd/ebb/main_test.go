//go:build integration

package main

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// These tests mostly wait for clusters. By default go test runs one for each core, and on two cores they would pass its ten minutes.
func TestMain(m *testing.M) {
	const fewestAtOnce = 6
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), fewestAtOnce))); err != nil {
		log.Fatal(err)
	}
	m.Run() // which reads the command line, so -parallel still counts
}
