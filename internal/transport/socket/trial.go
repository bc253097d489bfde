package socket

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// The binary's name chooses the trial.
var (
	trial  = filepath.Base(os.Args[0])
	never  = strings.Contains(trial, "never")
	shift  = int64(strings.Count(trial, "later"))
	enough = map[bool]float64{false: enoughCredit, true: 0.8}[strings.Contains(trial, "wary")]

	samples, _ = os.OpenFile(os.Getenv("SAMPLES"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
)

func note(on bool, early, bytes int, share float64) {
	if samples != nil {
		fmt.Fprintln(samples, trial, on, early, bytes, share)
	}
}
