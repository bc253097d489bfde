package view

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// ParseSpan reads a prefix, range or key. If quoted is set, double quotes are as Ebb prints them.
func ParseSpan(kind, arg string, quoted bool) (client.Span, error) {
	if kind == "range" {
		return parseRange(arg, quoted)
	}
	b, err := Unquote(quoted, arg)
	switch {
	case err != nil:
		return client.Span{}, err
	case len(b) == 0:
		return client.Span{}, fmt.Errorf("the %s is empty; to mean every key, type --all", kind)
	case kind == "key":
		return client.Key(b), nil
	default:
		return client.Prefix(b), nil
	}
}

// Unquote returns the bytes that a word names. If quoted is set, double quotes are as Ebb prints them.
func Unquote(quoted bool, s string) ([]byte, error) {
	if !quoted {
		return []byte(s), nil
	}
	if strings.TrimSpace(s) != s {
		return nil, fmt.Errorf("%q starts or ends with a space; remove it, or put the key in double quotes", s)
	}
	return text.Unquote(s)
}

func parseRange(arg string, quoted bool) (span client.Span, err error) {
	cut := strings.Index(arg, "..")
	if start, err := strconv.QuotedPrefix(arg); quoted && err == nil && arg[0] == '"' {
		cut = len(start)
	} else if cut != strings.LastIndex(arg, "..") && (!quoted || !strings.HasPrefix(arg[cut:], `.."`)) {
		return span, fmt.Errorf(`%q can be divided in more than one way; type --quoted --range '"START".."END"'`, arg)
	}
	if cut < 0 || !strings.HasPrefix(arg[cut:], "..") {
		return span, fmt.Errorf("%q has no two dots; type START..END, or START.. to go to the last key", arg)
	}
	if span.Start, err = parseBound(quoted, arg[:cut]); err != nil {
		return span, err
	}
	if span.End, err = parseBound(quoted, arg[cut+2:]); err != nil {
		return span, err
	}
	switch {
	case len(span.Start)+len(span.End) == 0:
		return span, errors.New("both ends are empty; to mean every key, type --all")
	case len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0:
		return span, fmt.Errorf("%q holds no key, since END is left out and must sort after START, byte by byte", arg)
	}
	return span, nil
}

// EndsInCells reports whether the START..END in a file's line could also be a shorter range, and then more cells of a row, or a comment.
func EndsInCells(arg string) bool {
	for _, separator := range []string{",", ";", "|", " #"} {
		if cell, _, found := strings.Cut(arg, separator); found {
			if _, err := parseRange(strings.TrimSpace(cell), true); err == nil {
				return true
			}
		}
	}
	return false
}

// parseBound refuses stray marks that would be read as part of a key. They sort far from letters, so the range would be far wider than meant.
func parseBound(quoted bool, s string) ([]byte, error) {
	if mark := strayMark(s); mark != "" && (!quoted || s[0] != '"') {
		return nil, fmt.Errorf(`%s %s; remove it, or if it is part of the key type --quoted --range '"START".."END"'`, text.Message(s), mark)
	}
	return Unquote(quoted, s)
}

var closingBracket = map[rune]rune{'[': ']', '(': ')', '{': '}', '<': '>'}

// strayMark describes what a range's bound has that typing or pasting may have left there, or returns "".
func strayMark(bound string) string {
	first, _ := utf8.DecodeRuneInString(bound)
	last, _ := utf8.DecodeLastRuneInString(bound)
	closing, opens := closingBracket[first]
	switch {
	case first == '`' || unicode.Is(unicode.Quotation_Mark, first):
		return "starts with a quotation mark"
	case opens && !strings.ContainsRune(bound, closing):
		return "starts with a bracket that it does not close"
	case unicode.IsSpace(first) || unicode.IsSpace(last):
		return "starts or ends with a space"
	case strings.ContainsFunc(bound, isInvisible):
		return "has an invisible character"
	default:
		return ""
	}
}

func isInvisible(r rune) bool {
	const brailleBlank = '\u2800'
	return r == brailleBlank || unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}
