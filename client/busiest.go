package client

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// busiest finds the tags that wrote most, in bounded memory, by the Space-Saving method: a tag that is new to it is
// taken to have written as much as any that it has forgotten. So it never forgets one that has over 1/most of the writes.
type busiest struct {
	most      int
	writes    map[string]uint64
	forgotten uint64
}

func (b *busiest) add(tag string, writes uint64) {
	if _, known := b.writes[tag]; !known {
		if len(b.writes) == 2*b.most {
			b.forget()
		}
		writes += b.forgotten
	}
	b.writes[strings.Clone(tag)] += writes // the tag may be part of a large answer
}

// crowded reports whether it has met more than most tags.
func (b *busiest) crowded() bool { return len(b.writes) > b.most }

func (b *busiest) ranked() []string {
	return slices.SortedFunc(maps.Keys(b.writes), func(x, y string) int {
		return cmp.Or(cmp.Compare(b.writes[y], b.writes[x]), strings.Compare(x, y))
	})
}

func (b *busiest) forget() {
	rest := b.ranked()[b.most:]
	b.forgotten = b.writes[rest[0]]
	for _, tag := range rest {
		delete(b.writes, tag)
	}
}

// tags returns the most tags, once it is crowded.
func (b *busiest) tags() []string { return b.ranked()[:b.most] }
