package chain

import "encoding/binary"

// PackTimes packs timestamps that are sorted and above 0. Each is a uvarint, counted from the one before, and repeats are left out.
func PackTimes(times []int64) (packed []byte) {
	var last int64
	for _, at := range times {
		if at != last {
			packed, last = binary.AppendUvarint(packed, uint64(at-last)), at
		}
	}
	return packed
}

// UnpackTimes is the reverse of PackTimes. It appends them to a list.
func UnpackTimes(times []int64, packed []byte) (_ []int64, ok bool) {
	for at := int64(0); len(packed) > 0; {
		step, n := binary.Uvarint(packed)
		if n <= 0 || at+int64(step) <= at {
			return times, false
		}
		at += int64(step)
		times, packed = append(times, at), packed[n:]
	}
	return times, true
}
