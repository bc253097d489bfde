// Package trial has switches for trials. None is safe.
package trial

import (
	"os"
	"runtime"
	"slices"
	"strings"
)

func On(name string) bool { return slices.Contains(strings.Split(os.Getenv("EBB_TRIAL"), "+"), name) }

var (
	Fresh, Commit, Lanes, Raw, Spare, AIO = On("fresh"), On("commit"), On("lanes"), On("raw"), On("spare"), On("aio")
	Cores                                 = runtime.GOMAXPROCS(0)
)
