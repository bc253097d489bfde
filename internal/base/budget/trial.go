package budget

import (
	"os"
	"strings"
)

// Trial names the experiments in force, for comparing ways to keep sums from delaying writes.
var Trial = os.Getenv("QUERY_TRIAL")

var leavesCore, shortSteps = strings.Contains(Trial, "core"), strings.Contains(Trial, "steps")

func init() {
	if strings.Contains(Trial, "floor") {
		terms[Query].floor = 0.02
	}
}
