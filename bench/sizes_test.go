//go:build linux

package main

import "testing"

func TestAnAnswerMustHaveTheWholeNumber(t *testing.T) {
	for answer, right := range map[string]bool{
		"5000": true, `{"count":5000}`: true, "changed 5,000 keys": true,
		"": false, "4999": false, "50000": false, "15000": false, "15,000": false, "5,000,000": false, "1,005,000": false,
	} {
		if err := says(answer, 5000); (err == nil) != right {
			t.Errorf("%q: %v", answer, err)
		}
	}
}
