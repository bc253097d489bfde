// Package document reads, compares and edits the JSON that keys hold.
//
// Nothing is decoded and encoded again. An object is a list of slices of its text, so an edit leaves every other byte as it
// was: the order of the fields, the spacing, the escapes, and numbers of any length.
package document

import (
	"bytes"
	"errors"
	"iter"

	"github.com/go-json-experiment/json/jsontext"
)

// The reasons why a value has no fields.
var (
	ErrNotJSON   = errors.New("the value is not JSON")
	ErrNotObject = errors.New("the value is not a JSON object")
	// ErrAmbiguous is for an object that parsers disagree about, so that no edit would be right for all its readers.
	ErrAmbiguous = errors.New("the value has a field twice, or a name that is not Unicode")
)

// Object is the top level of a JSON object. It uses the bytes that it is given, and never changes them.
// Parsing into it again reuses its memory.
type Object struct {
	// open is the text before the first field, and shut the text after the last.
	open, shut []byte
	// fields has those of the text in order, and then those added. They are written in the order of the list from first.
	fields      []field
	first, last int
	// byName is kept once there are more than fewFields.
	byName map[string]int
}

// field is written as its comma, label and value. One that has been removed has no value, and keeps its place.
type field struct {
	name, value []byte
	// label is from the name's quote to the value. comma is all between the value before and the label, or nil if unknown.
	label, comma []byte
	next         int
}

const (
	none      = -1
	fewFields = 48
)

// Parse returns ErrNotJSON, ErrNotObject or ErrAmbiguous, unless the text is an object. After an error the Object has no fields.
func (o *Object) Parse(text []byte) error {
	*o = Object{fields: o.fields[:0], first: none, last: none}
	body := Trim(text)
	if at(body, 0) != '{' {
		if Split(body, nil) {
			return ErrNotObject
		}
		return ErrNotJSON
	}
	offset := func(part []byte) int { return cap(text) - cap(part) }
	end, ambiguous := offset(body)+1, false
	o.open = text[:end]
	// A bit for each name seen spares most searches for a repeated one.
	var seen uint64
	valid := Split(body, func(quoted, value []byte) {
		name, exact := Unquote(quoted)
		bit := uint64(1) << ((byte(len(name))*11 + at(name, 0) + 3*at(name, len(name)-1)) % 64)
		ambiguous = ambiguous || !exact || seen&bit != 0 && o.find(name) != none
		seen |= bit
		comma := text[end:offset(quoted)]
		if o.last == none {
			o.open, comma = text[:offset(quoted)], nil
		}
		o.insert(o.last, field{name: name, value: value, label: text[offset(quoted):offset(value)], comma: comma})
		end = offset(value) + len(value)
	})
	o.shut = text[end:]
	if valid && !ambiguous {
		return nil
	}
	if *o = (Object{fields: o.fields[:0], first: none, last: none}); !valid {
		return ErrNotJSON
	}
	return ErrAmbiguous
}

// ParseLike is Parse for a text that probably differs from another object's in only some values. It compares the rest,
// which is several times quicker than checking it. like must be as it was parsed, and o goes on using its bytes too.
func (o *Object) ParseLike(text []byte, like *Object) error {
	if len(like.fields) == 0 || len(like.fields) > fewFields || !bytes.HasPrefix(text, like.open) {
		return o.Parse(text)
	}
	i := len(like.open)
	*o = Object{open: text[:i], fields: append(o.fields[:0], like.fields...), first: like.first, last: like.last}
	for n := range o.fields {
		f := &o.fields[n]
		label, start := i+len(f.comma), i+len(f.comma)+len(f.label)
		if start > len(text) || !bytes.Equal(text[i:label], f.comma) || !bytes.Equal(text[label:start], f.label) {
			return o.Parse(text)
		}
		// The byte after the value shows that a number has not grown.
		end := start + len(f.value)
		if !bytes.HasPrefix(text[start:], f.value[:len(f.value)+1]) {
			if end = skipValue(text, start, 1, nil); end > len(text) {
				return o.Parse(text)
			}
		}
		f.value, i = text[start:end], end
	}
	if o.shut = text[i:]; !bytes.Equal(o.shut, like.shut) {
		return o.Parse(text)
	}
	return nil
}

func (o *Object) insert(after int, f field) {
	i, link := len(o.fields), &o.first
	if after != none {
		link = &o.fields[after].next
	}
	if f.next, *link = *link, i; f.next == none {
		o.last = i
	}
	o.fields = append(o.fields, f)
	if o.byName != nil {
		o.byName[string(f.name)] = i
	} else if i == fewFields {
		o.byName = map[string]int{}
		for j := range o.fields {
			o.byName[string(o.fields[j].name)] = j
		}
	}
}

func (o *Object) find(name []byte) int {
	if o.byName != nil {
		if i, found := o.byName[string(name)]; found {
			return i
		}
		return none
	}
	for i := range o.fields {
		if bytes.Equal(o.fields[i].name, name) {
			return i
		}
	}
	return none
}

// Get returns the text of a field's value, or nil if there is no such field.
func (o *Object) Get(name []byte) []byte {
	if i := o.find(name); i != none {
		return o.fields[i].value
	}
	return nil
}

// Set gives a field a value, which must be JSON, or removes it if that is nil. A new field goes last, and is spaced like the others.
func (o *Object) Set(name, value []byte) {
	if i := o.find(name); i != none {
		o.fields[i].value = value
	} else if value != nil {
		label, _ := jsontext.AppendQuote(nil, name) // it mends what is not UTF-8
		colon := []byte(":")
		if o.last != none {
			model := o.fields[o.last].label
			colon = model[bytes.LastIndexByte(model, '"')+1:]
		}
		o.insert(o.last, field{name: name, value: value, label: append(label, colon...)})
	}
}

// Restore makes a field what it is in another object, which is as it was parsed. One that comes back takes its old place.
func (o *Object) Restore(name []byte, old *Object) {
	i := old.find(name)
	if i == none || o.find(name) != none {
		o.Set(name, old.Get(name))
		return
	}
	after := none
	for j := i - 1; j >= 0 && after == none; j-- {
		after = o.find(old.fields[j].name)
	}
	o.insert(after, old.fields[i])
}

// Append appends the object's text.
func (o *Object) Append(dst []byte) []byte {
	dst = append(dst, o.open...)
	start := len(dst)
	for i := o.first; i != none; i = o.fields[i].next {
		f := &o.fields[i]
		if f.value == nil {
			continue
		}
		if len(dst) > start {
			dst = o.appendComma(dst, f)
		}
		dst = append(append(dst, f.label...), f.value...)
	}
	return append(dst, o.shut...)
}

func (o *Object) appendComma(dst []byte, f *field) []byte {
	if f.comma != nil {
		return append(dst, f.comma...)
	} else if usual := o.fields[1].comma; usual != nil {
		return append(dst, usual...)
	} else if indent := o.open[bytes.IndexByte(o.open, '{')+1:]; len(indent) > 0 {
		return append(append(dst, ','), indent...)
	}
	return append(append(dst, ','), f.label[bytes.LastIndexByte(f.label, ':')+1:]...)
}

// Difference is a field whose text is not the same in two objects. Before or After is nil where there is no such field.
type Difference struct{ Name, Before, After []byte }

// Differences compares two objects that are as they were parsed. A field may differ only in spelling, which Equal tells.
func Differences(before, after *Object) iter.Seq[Difference] {
	return func(yield func(Difference) bool) {
		shared := 0
		for i := range before.fields {
			f, j := &before.fields[i], i
			if j >= len(after.fields) || !bytes.Equal(after.fields[j].name, f.name) {
				j = after.find(f.name)
			}
			var now []byte
			if j != none {
				now, shared = after.fields[j].value, shared+1
			}
			if !bytes.Equal(f.value, now) && !yield(Difference{f.name, f.value, now}) {
				return
			}
		}
		for i := 0; i < len(after.fields) && shared < len(after.fields); i++ {
			if f := &after.fields[i]; before.find(f.name) == none && !yield(Difference{f.name, nil, f.value}) {
				return
			}
		}
	}
}
