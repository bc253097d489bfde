//go:build !linux

package server

import "context"

func keepHeapInHugePages(context.Context) {}
