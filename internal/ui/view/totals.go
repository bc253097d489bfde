package view

import (
	"encoding/json"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// GroupTable lays out an aggregate's groups, with a column for each thing asked for. Groups are always counted.
func GroupTable(a client.Aggregate, count bool, groups []client.Group) (header []string, lines [][]string) {
	lines = make([][]string, len(groups))
	column := func(wanted bool, name string, cell func(client.Group) string) {
		if !wanted {
			return
		}
		header = append(header, name)
		for i, g := range groups {
			lines[i] = append(lines[i], cell(g))
		}
	}
	column(a.GroupBy != "", "Group", groupName)
	column(a.GroupBy != "" || count, "Count", func(g client.Group) string { return strconv.FormatUint(g.Count, 10) })
	column(a.Sum != "", "Sum", func(g client.Group) string { return string(g.Sum) })
	column(a.Min != "", "Min", func(g client.Group) string { return string(g.Min) })
	column(a.Max != "", "Max", func(g client.Group) string { return string(g.Max) })
	return header, lines
}

// groupName shows a string without its quotes, unless it would then pass for a number or other JSON.
func groupName(g client.Group) string {
	var name string
	if json.Unmarshal(g.Name, &name) != nil || g.Name[0] != '"' {
		return text.Value(g.Name)
	}
	if json.Valid([]byte(name)) {
		return strconv.Quote(name)
	}
	return text.Value([]byte(name))
}
