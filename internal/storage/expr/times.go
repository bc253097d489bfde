package expr

import (
	"cmp"
	"regexp"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/ebbkv/ebb/internal/base/document"
)

// CEL reads only the full times of RFC 3339. Tables also have dates, times without a zone, and psql's space and short offset.

var timeParts = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:([T ])(\d\d:\d\d:\d\d)(\.\d+)?(Z|[-+]\d\d(?::?\d\d)?)?)?$`)

// spelledTime is the parts of a date or a time. All but the date may be empty.
type spelledTime struct{ date, separator, clock, fraction, zone string }

func splitTime(text string) (_ spelledTime, isTime bool) {
	m := timeParts.FindStringSubmatch(text)
	if m == nil {
		return spelledTime{}, false
	}
	return spelledTime{m[1], m[2], m[3], m[4], m[5]}, true
}

// full returns the time in RFC 3339. One without a zone is in UTC, where its fields and its order stay as they are written.
func (s spelledTime) full() string {
	zone := "Z"
	if len(s.zone) > 1 {
		zone = s.zone[:3] + ":" + cmp.Or(strings.TrimPrefix(s.zone[3:], ":"), "00")
	}
	return s.date + "T" + cmp.Or(s.clock, "00:00:00") + s.fraction + zone
}

// toTimestamp is the function timestamp.
func toTimestamp(v ref.Val) ref.Val {
	switch text := v.(type) {
	case types.Int, types.Timestamp:
	case types.String:
		if len(text) <= len(time.DateTime) || text[len(time.DateOnly)] != 'T' || text[len(text)-1] != 'Z' { // the usual form needs no pattern
			if s, isTime := splitTime(string(text)); isTime {
				v = types.String(s.full())
			}
		}
	default:
		return types.NoSuchOverloadErr()
	}
	v = v.ConvertToType(types.TimestampType)
	// Go ties a time to the node's own zone if its offset happens to fit.
	if t, ok := v.(types.Timestamp); ok && t.Location() != time.UTC {
		_, offset := t.Zone()
		return types.Timestamp{Time: t.In(time.FixedZone("", offset))}
	}
	return v
}

// appendTimeLike appends a time in UTC as JSON. It has the form of the time that a field holds, or a longer one if it needs that,
// so that it sorts among the other rows' times.
func appendTimeLike(dst []byte, t time.Time, present []byte) []byte {
	var model spelledTime
	if len(present) > 0 && present[0] == '"' {
		text, _ := document.Unquote(present)
		model, _ = splitTime(string(text))
	}
	own, _ := splitTime(t.UTC().Format(time.RFC3339Nano))
	if model.clock != "" {
		own.separator = model.separator
		if missing := len(model.fraction) - len(own.fraction); missing > 0 {
			own.fraction = (cmp.Or(own.fraction, ".") + strings.Repeat("0", missing))[:len(model.fraction)]
		}
		if strings.Trim(model.zone, "+0:") == "" {
			own.zone = model.zone
		}
	} else if model.date != "" && own.clock+own.fraction == "00:00:00" {
		own = spelledTime{date: own.date}
	}
	return append(dst, `"`+own.date+own.separator+own.clock+own.fraction+own.zone+`"`...)
}
