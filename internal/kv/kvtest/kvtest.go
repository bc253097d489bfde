// Package kvtest is the notation that the scripted tests of packages replica and txn share.
package kvtest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Line is one line of a script: words, and options of the form name=value or --name.
type Line struct {
	testing.TB
	text    string
	words   []string
	options map[string]string
}

// Lines returns the lines of a script that have more than a comment.
func Lines(t testing.TB, script string) (lines []*Line) {
	for text := range strings.Lines(script) {
		text, _, _ = strings.Cut(text, "#")
		l := &Line{TB: t, text: strings.TrimSpace(text), options: map[string]string{}}
		for word := range strings.FieldsSeq(text) {
			if name, value, ok := strings.Cut(word, "="); ok || strings.HasPrefix(word, "--") {
				l.options[strings.TrimPrefix(name, "--")] = value
			} else {
				l.words = append(l.words, word)
			}
		}
		if l.More() {
			lines = append(lines, l)
		}
	}
	return lines
}

// Check fails the test, naming the line, unless err is nil.
func (l *Line) Check(err error) {
	if err != nil {
		l.Fatalf("%s: %v", l.text, err)
	}
}

// More reports whether any word is left.
func (l *Line) More() bool { return len(l.words) > 0 }

// Done fails the test if the line has anything that was not asked for.
func (l *Line) Done() {
	if l.More() || len(l.options) > 0 {
		l.Fatalf("%s: %v %v is left over", l.text, l.words, l.options)
	}
}

// Word takes the next word.
func (l *Line) Word() (word string) {
	if !l.More() {
		l.Fatalf("%s: a word is missing", l.text)
	}
	word, l.words = l.words[0], l.words[1:]
	return word
}

// Rest takes the words that are left.
func (l *Line) Rest() (rest []string) {
	rest, l.words = l.words, nil
	return rest
}

// Key takes a word as a key or a value.
func (l *Line) Key() []byte { return []byte(l.Word()) }

// Number takes a word as a number.
func (l *Line) Number() int64 { return l.parse(l.Word()) }

func (l *Line) parse(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	l.Check(err)
	return n
}

// Span takes a key, or START..END.
func (l *Line) Span() *pb.Span {
	start, end, isSpan := strings.Cut(l.Word(), "..")
	if !isSpan {
		return keys.Point([]byte(start))
	}
	return &pb.Span{Start: []byte(start), End: []byte(end)}
}

// Option takes an option's value, or "".
func (l *Line) Option(name string) string {
	defer delete(l.options, name)
	return l.options[name]
}

// Flag takes an option, and reports whether it was there.
func (l *Line) Flag(name string) bool {
	defer delete(l.options, name)
	_, has := l.options[name]
	return has
}

// Int takes an option that is a number.
func (l *Line) Int(name string, otherwise int64) int64 {
	if value := l.Option(name); value != "" {
		return l.parse(value)
	}
	return otherwise
}

// Txn takes the rest of the words as the steps of `ebb txn`, and the options that any transaction may have.
func (l *Line) Txn() *pb.Txn {
	t := &pb.Txn{
		Attempt: uint32(l.Int("attempt", 0)), Tag: l.Option("tag"), User: l.Option("user"), Anchor: []byte(l.Option("anchor")),
		Alone: l.Flag("alone"), Claim: uint64(l.Int("claim", 0)), Yields: l.Flag("yields"), Age: l.Int("began", 0),
	}
	if key := l.Option("key"); key != "" {
		t.Idempotency = &pb.Idempotency{Key: []byte(key), ForgetFailure: l.Flag("forget")}
		defer func() { t.Idempotency.Digest = keys.Digest(t) }()
	}
	branch := &t.Then
	when := func(c *pb.Condition) { t.Conditions = append(t.Conditions, c) }
	write := func(w *pb.Write) { *branch = append(*branch, w) }
	for l.More() {
		switch step := l.Word(); step {
		case "if-absent":
			when(&pb.Condition{Key: l.Key()})
		case "if-written":
			when(&pb.Condition{Key: l.Key(), At: l.Number()})
		case "if-value":
			when(&pb.Condition{Target: pb.Condition_VALUE, Key: l.Key(), Value: l.Key()})
		case "if-at-least":
			when(&pb.Condition{Target: pb.Condition_NUMBER, Comparison: pb.Condition_AT_LEAST, Key: l.Key(), Number: l.Number()})
		case "if-at-most":
			when(&pb.Condition{Target: pb.Condition_NUMBER, Comparison: pb.Condition_AT_MOST, Key: l.Key(), Number: l.Number()})
		case "if-unchanged":
			s := l.Span()
			when(&pb.Condition{Target: pb.Condition_UNCHANGED_SINCE, Key: s.Start, End: s.End, At: l.Number()})
		case "get":
			t.Reads = append(t.Reads, l.Span())
		case "put":
			write(&pb.Write{Key: l.Key(), Value: l.Key()})
		case "add":
			write(&pb.Write{Kind: pb.Write_ADD, Key: l.Key(), Amount: l.Number()})
		case "del":
			write(&pb.Write{Kind: pb.Write_DELETE, Key: l.Key()})
		case "del-range":
			s := l.Span()
			write(&pb.Write{Kind: pb.Write_DELETE_SPAN, Key: s.Start, End: s.End})
		case "else":
			branch = &t.Otherwise
		default:
			l.Fatalf("%s: %q is not a step", l.text, step)
		}
	}
	return t
}

// Spans shows spans as Line.Span takes them.
func Spans(spans ...*pb.Span) string {
	shown := make([]string, len(spans))
	for i, s := range spans {
		if shown[i] = string(s.GetStart()); !keys.IsPoint(s) {
			shown[i] += ".." + string(s.GetEnd())
		}
	}
	return strings.ReplaceAll(strings.Join(shown, ","), "\x00", `\0`)
}

// Format shows the fields of a message that are set, but for those named.
func Format(m proto.Message, omit ...string) string {
	if s, isSpan := m.(*pb.Span); isSpan {
		return Spans(s)
	}
	var shown []string
	for fields, i := m.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		f := fields.Get(i)
		if !m.ProtoReflect().Has(f) || slices.Contains(omit, string(f.Name())) {
			continue
		}
		if v := m.ProtoReflect().Get(f); !f.IsList() {
			shown = append(shown, formatField(f, v, omit))
		} else {
			for j := range v.List().Len() {
				shown = append(shown, formatField(f, v.List().Get(j), omit))
			}
		}
	}
	return strings.Join(shown, " ")
}

func formatField(f protoreflect.FieldDescriptor, v protoreflect.Value, omit []string) string {
	switch f.Kind() {
	case protoreflect.BoolKind:
		return string(f.Name())
	case protoreflect.MessageKind:
		return fmt.Sprintf("%s(%s)", f.Name(), Format(v.Message().Interface(), omit...))
	case protoreflect.EnumKind:
		return string(f.Enum().Values().ByNumber(v.Enum()).Name())
	case protoreflect.BytesKind:
		return fmt.Sprintf("%s=%s", f.Name(), v.Bytes())
	default:
		return fmt.Sprintf("%s=%v", f.Name(), v.Interface())
	}
}
