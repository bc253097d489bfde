package expr

import (
	"archive/zip"
	_ "embed" // for the zones
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// Go and cel-go read a named zone from the machine's files, which differ between nodes and change under a running one.
// Expressions therefore have their own copy of the IANA's database, which scripts/pack-zones makes.

//go:embed zones.zip
var packedZones string

var (
	zoneFiles = sync.OnceValues(func() (*zip.Reader, error) {
		return zip.NewReader(strings.NewReader(packedZones), int64(len(packedZones)))
	})
	// zones has each named zone that has been used.
	zones sync.Map
)

var errLocalZone = errors.New(`each node has its own local time; name a zone, such as "Europe/Paris" or "+01:00"`)

func isLocal(name string) bool {
	return name == "Local" || strings.Contains(strings.ToLower(name), "localtime")
}

// zoneNamed takes a name of the database, or an offset such as -03:30.
func zoneNamed(name string) (*time.Location, error) {
	if zone, known := zones.Load(name); known {
		return zone.(*time.Location), nil
	}
	switch {
	case name == "":
		return time.UTC, nil
	case isLocal(name):
		return nil, errLocalZone
	case strings.Contains(name, ":"):
		return offsetZone(name)
	}
	files, err := zoneFiles()
	if err != nil {
		return nil, err
	}
	rules, _ := fs.ReadFile(files, name) // no rules are no zone
	zone, err := time.LoadLocationFromTZData(name, rules)
	if err != nil {
		return nil, errNoZone(name)
	}
	zones.Store(name, zone)
	return zone, nil
}

func offsetZone(name string) (*time.Location, error) {
	before, after, _ := strings.Cut(name, ":")
	hours, hoursErr := strconv.Atoi(before)
	minutes, minutesErr := strconv.Atoi(after)
	if hoursErr != nil || minutesErr != nil || hours < -23 || hours > 23 || minutes < 0 || minutes > 59 {
		return nil, errNoZone(name)
	}
	if name[0] == '-' {
		minutes = -minutes
	}
	return time.FixedZone("", 60*(60*hours+minutes)), nil
}

func errNoZone(name string) error {
	return fmt.Errorf(`there is no time zone %.60q; name one such as "Europe/Paris" or "+01:00"`, name)
}

// wallClock returns the time in UTC that reads as a timestamp does in a zone.
func wallClock(v, zoneName ref.Val) ref.Val {
	t, isTime := v.(types.Timestamp)
	name, isName := zoneName.(types.String)
	if !isTime || !isName {
		return types.NoSuchOverloadErr()
	}
	zone, err := zoneNamed(string(name))
	if err != nil {
		return types.WrapErr(err)
	}
	_, offset := t.In(zone).Zone()
	return types.Timestamp{Time: t.UTC().Add(time.Duration(offset) * time.Second)}
}

// zoneOf returns the argument of a call such as getHours(zone), or nil.
func zoneOf(call ast.CallExpr) ast.Expr {
	if strings.HasPrefix(call.FunctionName(), "get") && len(call.Args()) == 1 {
		return call.Args()[0]
	}
	return nil
}
