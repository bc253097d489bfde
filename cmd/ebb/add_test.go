//go:build integration

package main

import "testing"

func TestAdds(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "m")
	s.run("ebb add a 100").says("Committed at").prints("100\n")
	s.run("ebb --json add a -5 --tag -7").has("value", "95")
	s.run("ebb get a --json").has("value", "95").has("tag", "-7")

	const transfer = "ebb txn if-at-least a 60 add a -60 add z 60"
	s.run(transfer+" --json").has("sums.0.key", "a").has("sums.0.value", "35").has("sums.1.key", "z").has("sums.1.value", "60")
	s.exits(6, transfer)
	s.run(transfer + " else add refused 1").says("refused is now 1")
	s.run(`printf '%%s\n' 'if-at-most a 35' 'if-at-least nothing -1' 'add a -40' | ebb txn`).says("a is now -5")

	s.run("ebb put word ten; ebb put most 9223372036854775807")
	for line, phrase := range map[string]string{
		"add word 1":                        "not a signed 64-bit integer",
		"add most 1":                        "overflows",
		"txn add a 1 add word 1":            "not a signed 64-bit integer",
		"txn if-at-least word 0 add a 1":    "not a signed 64-bit integer",
		"add a -1.5":                        `"-1.5" is not a whole number`,
		"add a 9223372036854775808":         "64 bits",
		"add a":                             "ebb add KEY N",
		"add a -1 -2":                       `unexpected argument "-2"`,
		"txn add a 1 add a 2":               "twice",
		"txn put a 1 else if-at-least a -1": "only writes",
	} {
		s.exits(2, "ebb %s", line).says(phrase).prints("")
	}
	s.run("ebb get a most z").prints("a\t-5\nmost\t9223372036854775807\nz\t60\n")
}
