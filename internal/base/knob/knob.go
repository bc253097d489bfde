// Package knob reads the switches of trials from the environment.
package knob

import (
	"os"
	"strconv"
)

// Get returns the value of EBB_TRY_name, or 0.
func Get(name string) int {
	v, _ := strconv.Atoi(os.Getenv("TRY_" + name))
	return v
}
