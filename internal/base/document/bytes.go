package document

import (
	"errors"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Bytes is a key or a value in JSON that a user writes: a string or, for any bytes, an object with the member base64.
type Bytes []byte

// UnmarshalJSON reads a string, or an object with the member base64.
func (b *Bytes) UnmarshalJSON(data []byte) (err error) {
	if data[0] == '"' {
		*b, err = jsontext.AppendUnquote(make([]byte, 0, len(data)), data)
		return err
	}
	var binary struct {
		Base64 *[]byte `json:"base64"`
	}
	if err = json.Unmarshal(data, &binary, json.RejectUnknownMembers(true)); err != nil || binary.Base64 == nil {
		return errors.New("not bytes")
	}
	*b = append(Bytes{}, *binary.Base64...)
	return nil
}

// MarshalJSON writes what UnmarshalJSON reads.
func (b Bytes) MarshalJSON() ([]byte, error) {
	if utf8.Valid(b) {
		return jsontext.AppendQuote(nil, b)
	}
	return json.Marshal(map[string][]byte{"base64": b})
}

// UnmarshalText reads a parameter of a query, where percent-encoding can give any byte.
func (b *Bytes) UnmarshalText(text []byte) error {
	*b = append(Bytes{}, text...)
	return nil
}
