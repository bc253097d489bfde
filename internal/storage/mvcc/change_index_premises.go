package mvcc

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// A search for doubtful transactions needs the keys that a rewind switches, and those that keep premises about others. So the index
// counts as different writers the versions that have such premises, those that have only a guard on their own key, and the rest.

// premisesNote says which a version is. It shares its field with byRewind, and before format 4 any other value stood for that too.
type premisesNote uint8

const (
	anyPremises premisesNote = 0
	byRewind                 = 1
	ownPremises premisesNote = 2
	noPremises  premisesNote = 3
)

func writerKind(v *Stored) byte {
	switch {
	case v.RewoundTo != 0:
		return byRewind
	case len(v.Premises) == 0:
		return byte(noPremises)
	case isOwnGuard(v.Premises):
		return byte(ownPremises)
	}
	return byte(anyPremises)
}

// isOwnGuard reports whether a pb.Premises is whole, and names no key. Every replica asks that of every guarded add, so it is not unmarshalled.
func isOwnGuard(premises []byte) bool {
	const conditionsField, targetField, keyField, endField, unchangedSince = 1, 1, 3, 4, 2
	for len(premises) > 0 {
		field, kind, n := protowire.ConsumeTag(premises)
		if n < 0 || field != conditionsField || kind != protowire.BytesType {
			return false
		}
		condition, m := protowire.ConsumeBytes(premises[n:])
		if m < 0 {
			return false
		}
		for premises = premises[n+m:]; len(condition) > 0; condition = condition[n:] {
			if field, _, n = protowire.ConsumeField(condition); n < 0 || field == keyField || field == endField || field == targetField && condition[n-1] == unchangedSince {
				return false
			}
		}
	}
	return true
}

// forgetPremises gives some changes the writers that format 3 has.
func forgetPremises(changes []change) {
	var noted, plain []byte
	for i := range changes {
		if c := &changes[i]; c.writer[len(c.writer)-1] > byRewind {
			if !bytes.Equal(c.writer, noted) {
				noted, plain = c.writer, append(bytes.Clone(c.writer[:len(c.writer)-1]), byte(anyPremises))
			}
			c.writer = plain
		}
	}
}
