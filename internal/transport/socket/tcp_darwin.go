package socket

import "time"

// RoundTrips knows no times here.
func RoundTrips(Descriptor) (recent, quickest time.Duration) { return 0, 0 }

// RepeatWithin can bound nothing here, and returns nil.
func RepeatWithin(Descriptor, time.Duration) (undo func()) { return nil }
