package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// KeyTemplate makes a key from a row's columns, as in invoice/{tenant}/{number:08}.
type KeyTemplate struct {
	prefix string
	fields []keyField
}

// keyField is a column in braces, and the text that follows it.
type keyField struct {
	column string // as headerName gives it
	digits int    // to pad a number to, or 0
	after  string
}

var (
	inBraces = regexp.MustCompile(`\{([^{}]*)\}`)
	padding  = regexp.MustCompile(`^0[1-9]\d?$`)
)

// ParseKeyTemplate reads a template.
func ParseKeyTemplate(typed string) (*KeyTemplate, error) {
	between, t := inBraces.Split(typed, -1), &KeyTemplate{}
	if strings.ContainsAny(strings.Join(between, ""), "{}") {
		return nil, errors.New("its braces do not pair up")
	}
	t.prefix = between[0]
	for i, match := range inBraces.FindAllStringSubmatch(typed, -1) {
		name, width, padded := strings.Cut(match[1], ":")
		f := keyField{column: headerName(name), after: between[i+1]}
		if f.digits, _ = strconv.Atoi(width); f.column == "" || padded && !padding.MatchString(width) {
			return nil, fmt.Errorf("%s is neither a column, as in {number}, nor one that is padded to so many digits, as in {number:08}", match[0])
		}
		if i > 0 && t.fields[i-1].after == "" && t.fields[i-1].digits == 0 {
			return nil, fmt.Errorf("nothing would show where {%s} ends; put a slash before %s", t.fields[i-1].column, match[0])
		}
		t.fields = append(t.fields, f)
	}
	if len(t.fields) == 0 {
		return nil, errors.New("it names no column in braces, as invoice/{tenant}/{number} does")
	}
	return t, nil
}

// key is given the cell of each field in turn. A null is empty.
func (t *KeyTemplate) key(cell func(field int) string) ([]byte, error) {
	key := append(make([]byte, 0, 48), t.prefix...)
	for i, f := range t.fields {
		text := cell(i)
		switch {
		case text == "":
			return nil, fmt.Errorf("the key needs %q, which is missing, empty or null", f.column)
		case f.digits > 0 && (len(text) > f.digits || strings.Trim(text, "0123456789") != ""):
			return nil, fmt.Errorf("%q is %.40q, and the key has room for a whole number of %d digits", f.column, text, f.digits)
		case f.digits == 0 && f.after != "" && strings.Contains(text, f.after):
			// The key would lie under another's prefix, such as another tenant's.
			return nil, fmt.Errorf("%q is %.40q, but %q is what ends it in the key", f.column, text, f.after)
		case f.digits == 0:
			if err := checkVisible([]byte(text)); err != nil {
				return nil, fmt.Errorf("in %q, %w", f.column, err)
			}
		}
		for range f.digits - len(text) {
			key = append(key, '0')
		}
		key = append(append(key, text...), f.after...)
	}
	return key, nil
}
