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
		status  int
		log     string
		reason  *regexp.Regexp
		excused bool
	}{
		{1, failed, namesTheDisk, true},
		{1, failed + "level=INFO msg=elected\n", namesTheDisk, true},
		{2, copied, namesTheCopy, true},
		{1, copied, namesTheCopy, false},
		{1, copied, namesTheDisk, false},
		{2, failed, namesTheCopy, false},
		{1, failed + stopping + `"cannot apply entry 7 of range 2"`, namesTheDisk, false},
		{1, "", namesTheDisk, false},
		{0, failed, namesTheDisk, false},
		{2, failed + "fatal error: concurrent map writes\n", namesTheDisk, false},
		{-1, failed, namesTheDisk, false},
	} {
		if got := gaveReason(c.status, c.log, c.reason); got != c.excused {
			t.Errorf("status %d after %q, wanting %v: excused is %v", c.status, c.log, c.reason, got)
		}
	}
}
