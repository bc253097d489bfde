package keys

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Together is Settings.together: the patterns of the keys that automatic splits keep in one range, where a transaction is cheapest.
//
// A pattern is a prefix in which each * stands for the bytes up to the first occurrence of the byte that follows it. The keys that
// start with one match form a group, so tenant/*/ puts tenant/7/invoice/1 in the group tenant/7/. Of several matches the shortest
// counts, and so groups never overlap. They only guide where ranges split: no answer depends on them.
type Together [][]byte

// Group returns the prefix of a key's group, or nil if it is in none.
func (t Together) Group(key []byte) (group []byte) {
	for _, pattern := range t {
		if n := matchPrefix(pattern, key); n > 0 && (group == nil || n < len(group)) {
			group = key[:n:n]
		}
	}
	return group
}

// Start returns where a key's group starts, or the key itself if it is in none.
func (t Together) Start(key []byte) []byte {
	if group := t.Group(key); group != nil {
		return group
	}
	return key
}

// matchPrefix returns the length of the prefix of key that a pattern matches, or 0.
func matchPrefix(pattern, key []byte) (n int) {
	for i, b := range pattern {
		if b == '*' && i+1 < len(pattern) {
			name := bytes.IndexByte(key[n:], pattern[i+1])
			if name < 0 {
				return 0
			}
			n += name
		} else if n++; n > len(key) || key[n-1] != b {
			return 0
		}
	}
	return n
}

// PatternSpan returns a span that has every key which a pattern can match.
func PatternSpan(pattern []byte) *pb.Span {
	fixed, _, _ := bytes.Cut(pattern, []byte("*"))
	return Prefix(fixed)
}

// Change returns the patterns with some added and others removed.
func (t Together) Change(add, remove [][]byte) (Together, error) {
	for _, pattern := range add {
		if !bytes.Contains(pattern, []byte("*")) || bytes.HasSuffix(pattern, []byte("*")) || bytes.Contains(pattern, []byte("**")) {
			return nil, invalid("%.100q is not a pattern: it needs a * for the name of each group, and then the character that ends the name, as in 'tenant/*/'", pattern)
		}
	}
	return ChangePrefixes(t, add, remove, "patterns that are kept together")
}
