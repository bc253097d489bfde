package keys

import "os"

var trial = os.Getenv("EBB_TRIAL")

// Trial reports whether a variant is being measured.
func Trial(name string) bool { return trial == name }
