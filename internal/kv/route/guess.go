package route

import (
	"bytes"
	"iter"
	"slices"
)

// guessPlaces is how many bytes, from the first in which two keys differ, measure the distance between them.
const guessPlaces = 3

// guessCuts yields ever higher keys above to, each a little under twice as far on as to is from from.
//
// It reads keys as numbers, in an alphabet that it guesses from the two. The keys that follow may be
// spelt otherwise, or be denser or sparser, so a cut can be anywhere: it is only good for sharing work.
func guessCuts(from, to []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		same := 0
		for same < min(len(from), len(to)) && from[same] == to[same] {
			same++
		}
		places := min(guessPlaces, max(len(from), len(to))-same)
		low, high := from[same:min(same+places, len(from))], to[same:min(same+places, len(to))]
		digits := alphabetOf(slices.Concat(low, high))
		low, high = digits.pad(low, places), digits.pad(high, places)
		distance := digits.value(high) - digits.value(low)
		cut := slices.Concat(to[:same], high)
		for distance > 0 && digits.add(cut, 2*distance-distance/8) && yield(slices.Clone(cut)) {
		}
	}
}

// alphabet is the bytes that keys are spelt with, in order.
type alphabet []byte

// alphabetOf returns the bytes of sample, and those that usually come with them.
func alphabetOf(sample []byte) (a alphabet) {
	var has [256]bool
	for _, c := range sample {
		for _, class := range [...][2]byte{{'0', '9'}, {'a', 'f'}, {'a', 'z'}, {'A', 'F'}, {'A', 'Z'}, {c, c}} {
			if c < ' ' || c > '~' {
				class = [2]byte{0, 255}
			}
			if class[0] <= c && c <= class[1] {
				for b := int(class[0]); b <= int(class[1]); b++ {
					has[b] = true
				}
				break
			}
		}
	}
	for b, in := range has {
		if in {
			a = append(a, byte(b))
		}
	}
	return a
}

// pad returns a copy of number with zeros after it.
func (a alphabet) pad(number []byte, places int) []byte {
	return slices.Concat(number, bytes.Repeat(a[:min(1, len(a))], places-len(number)))
}

func (a alphabet) value(number []byte) (n int) {
	for _, c := range number {
		n = n*len(a) + bytes.IndexByte(a, c)
	}
	return n
}

// add adds n to the number at the end of key. It reports false if that number overflows.
func (a alphabet) add(key []byte, n int) bool {
	for i := len(key) - 1; i >= 0 && n > 0; i-- {
		digit := bytes.IndexByte(a, key[i])
		if digit < 0 {
			return false
		}
		n += digit
		key[i], n = a[n%len(a)], n/len(a)
	}
	return n == 0
}
