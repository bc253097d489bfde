package polledhttp

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
)

// A plain request has at most so many bytes in its head, and in its body.
const maxHead, maxBody = 8 << 10, 16 << 10

// Request is a plain request: a GET or a POST in HTTP/1.1, whose framing no two parsers could read differently.
// Its strings may be kept, but not its slices.
type Request struct {
	Method, Path, Query string
	// Fields has every header but Content-Length and Connection, with names as they were sent.
	Fields []Field
	Body   []byte
}

// Field is one header.
type Field struct{ Name, Value string }

// Is reports whether the field has a name, in any case.
func (f Field) Is(name string) bool {
	return len(f.Name) == len(name) && strings.EqualFold(f.Name, name)
}

// The classes of bytes.
const (
	inPath = 1 << iota
	inName
	inQuery
	inValue
)

var classes = func() (table [256]byte) {
	table[' '], table['\t'] = inValue, inValue
	for c := byte('!'); c <= '~'; c++ {
		table[c] = inQuery | inValue
		if '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' || c == '-' || c == '_' {
			table[c] |= inPath | inName
		}
	}
	table['/'] |= inPath
	return table
}()

// span splits text after its leading bytes of a class.
func span(text string, class byte) (run, rest string) {
	n := 0
	for n < len(text) && classes[text[n]]&class != 0 {
		n++
	}
	return text[:n], text[n:]
}

// parse returns the size of the plain request that data begins with, or 0 if it does not have the whole head of one.
// Body is set only if data has that size. It refuses nothing: whatever it does not know is for net/http to judge.
func (r *Request) parse(data []byte) (size int) {
	end := bytes.Index(data[:min(len(data), maxHead)], []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	fields, ok := r.parseLine(string(data[:end+len("\r\n")]))
	if !ok {
		return 0
	}
	length, ok := r.parseFields(fields)
	if !ok {
		return 0
	}
	start := end + len("\r\n\r\n")
	if r.Body = nil; len(data) >= start+length {
		r.Body = data[start : start+length]
	}
	return start + length
}

func (r *Request) parseLine(head string) (rest string, ok bool) {
	r.Method, rest, _ = strings.Cut(head, " ")
	r.Path, rest = span(rest, inPath)
	if r.Query = ""; strings.HasPrefix(rest, "?") {
		r.Query, rest = span(rest[1:], inQuery)
	}
	rest, ok = strings.CutPrefix(rest, " HTTP/1.1\r\n")
	return rest, ok && strings.HasPrefix(r.Path, "/") && (r.Method == http.MethodGet || r.Method == http.MethodPost)
}

func (r *Request) parseFields(rest string) (length int, ok bool) {
	var hosts, lengths int
	for r.Fields = r.Fields[:0]; rest != ""; {
		var f Field
		if f.Name, rest = span(rest, inName); f.Name == "" || !strings.HasPrefix(rest, ":") {
			return 0, false
		}
		f.Value, rest = span(rest[1:], inValue)
		if rest, ok = strings.CutPrefix(rest, "\r\n"); !ok {
			return 0, false
		}
		switch f.Value = strings.TrimSpace(f.Value); {
		case f.Is("Content-Length"):
			n, err := strconv.ParseUint(f.Value, 10, 16)
			length, lengths, ok = int(n), lengths+1, err == nil
		case f.Is("Connection"):
			ok = strings.EqualFold(f.Value, "keep-alive")
		case f.Is("Transfer-Encoding"), f.Is("Expect"), f.Is("Upgrade"), f.Is("Trailer"):
			ok = false
		case f.Is("Host"):
			hosts++
			fallthrough
		default:
			r.Fields = append(r.Fields, f)
		}
		if !ok {
			return 0, false
		}
	}
	return length, hosts == 1 && lengths <= 1 && length <= maxBody
}
