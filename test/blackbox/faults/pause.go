package faults

import "time"

// Dir returns the folder at which a node's volume is mounted.
func (all Volumes) Dir(node int) string { return string(all[node]) }

// Pause holds up every write to a node's volume for some time.
func (all Volumes) Pause(node int, d time.Duration) error {
	if err := all[node].stall(); err != nil {
		return err
	}
	time.Sleep(d)
	return all[node].resume()
}
