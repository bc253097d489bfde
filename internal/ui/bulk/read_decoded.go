package bulk

import (
	"bytes"
	"slices"
)

// decodedSyntax reads the Decoded format. Its values stay where they are in the text.
type decodedSyntax struct {
	documents *Documents
	partition Partition
}

func (decodedSyntax) cut(text []byte) int { return wholeLines(text) }

func (s decodedSyntax) parse(c *chunk, text []byte, first int) error {
	return eachLine(text, first, func(line []byte, number int) (err error) {
		key, value, _ := bytes.Cut(line, []byte("\t"))
		row := Row{Value: s.partition.addTo(slices.Clip(value)), Line: number}
		if s.documents != nil {
			row.Key, err = s.documents.keyOf(row.Value, s.partition)
		} else {
			err = setField(&row.Key, "key", key, false)
		}
		if err != nil {
			return err
		}
		return c.add(row)
	})
}
