package bulk

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json/jsontext"
)

// JSON that went through PostgreSQL's COPY has every backslash doubled, and is often still JSON. As with tables, unless the user
// names the format, a row is read only if it means the same either way.

var (
	errDoubledInLines = errors.New(`the backslashes may or may not have been doubled by COPY or \copy; ` +
		"pass --input-format copy if the file is from those, or --input-format jsonl to keep them")
	errDoubledInArray = errors.New(`the backslashes may or may not have been doubled by COPY or \copy; ` +
		"export with psql -At if the file is from those, or pass --input-format json to keep them")
)

// uncopy undoes COPY's escapes in a line. It returns nil if COPY cannot have written that.
func uncopy(line []byte) []byte {
	plain := make([]byte, 0, len(line))
	for {
		before, after, found := bytes.Cut(line, []byte(`\`))
		if plain = append(plain, before...); !found {
			return plain
		}
		// JSON has no control characters but the white space between its tokens.
		if len(after) == 0 || !bytes.ContainsAny(after[:1], `\nrt`) {
			return nil
		}
		plain, line = append(plain, escapes[after[0]]), after[1:]
	}
}

// mayBeCopied reports whether an object could be COPY's form of one with another key or value.
func (p *jsonParser) mayBeCopied(object []byte) bool {
	if !bytes.Contains(object, []byte(`\\`)) {
		return false
	}
	plain := uncopy(object)
	if plain == nil || !jsontext.Value(plain).IsValid() {
		return false
	}
	other, _, otherErr := p.members(plain)
	row, _, err := p.members(object)
	return otherErr == nil && (err != nil || !bytes.Equal(row.Key, other.Key) || !bytes.Equal(row.Value, other.Value))
}
