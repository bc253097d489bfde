package faults

import (
	"regexp"
	"testing"
)

func TestAnExitIsExcusedOnlyWithItsStatusAndItsReason(t *testing.T) {
	const (
		stopping = `level=ERROR msg="stopping at once" error=`
		failed   = stopping + `"write disk0/000012.log: input/output error"` + "\n"
		copied   = stopping + `"node 1 was found running at 127.0.0.9:7100, so the data folder disk0 is a copy"` + "\n"
	)
	for _, c := range []struct {
		status, log string
		reason      *regexp.Regexp
		excused     bool
	}{
		{"exit status 1", failed, namesTheDisk, true},
		{"exit status 1", failed + "level=INFO msg=elected\n", namesTheDisk, true},
		{"exit status 2", copied, namesTheCopy, true},
		{"exit status 1", copied, namesTheCopy, false},
		{"exit status 1", copied, namesTheDisk, false},
		{"exit status 2", failed, namesTheCopy, false},
		{"exit status 1", failed + stopping + `"cannot apply entry 7 of range 2"`, namesTheDisk, false},
		{"exit status 1", "", namesTheDisk, false},
		{"exit status 0", failed, namesTheDisk, false},
		{"exit status 2", failed + "fatal error: concurrent map writes\n", namesTheDisk, false},
		{"signal: killed", failed, namesTheDisk, false},
	} {
		if got := gaveReason("node 0 ended ("+c.status+"); from n0.log", c.log, c.reason); got != c.excused {
			t.Errorf("%s after %q, wanting %v: excused is %v", c.status, c.log, c.reason, got)
		}
	}
}
