package keys

import "regexp"

var readersPin = regexp.MustCompile("^(" + ScanPin + "|" + PreviewPin + ")/[0-9a-f]{16}$")

// IsReadersPin reports whether a name is of the form that scans and previews give the pins that they take for themselves.
func IsReadersPin(name string) bool { return readersPin.MatchString(name) }
