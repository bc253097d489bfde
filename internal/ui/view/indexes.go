package view

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// IndexState is "ready", or says how far the build has got.
func IndexState(x client.Index) string {
	if x.Ready() {
		return "ready"
	}
	return fmt.Sprintf("building, %s of %s", text.Number(x.Built), text.Count(x.Replicas, "replica"))
}

// IndexProblems words what its state leaves out.
func IndexProblems(x client.Index) (problems []string) {
	if len(x.Silent) > 0 {
		problems = append(problems, fmt.Sprintf("no answer came from %s, whose part of %s is not counted", text.Nodes(x.Silent), x.Name))
	}
	if len(x.ShortOfRoom) > 0 {
		problems = append(problems, fmt.Sprintf("%s is not built on %s until there is more room on disk, and lookups there scan", x.Name, text.Nodes(x.ShortOfRoom)))
	}
	return problems
}

// LookupValues reads the values of an index's first columns, as a person types them: a list in JSON, or one value alone.
func LookupValues(arg string) ([]any, error) {
	if !strings.HasPrefix(strings.TrimSpace(arg), "[") {
		v, err := LookupValue(arg)
		return []any{v}, err
	}
	var list []json.RawMessage
	if json.Unmarshal([]byte(arg), &list) != nil {
		return nil, fmt.Errorf(`%s is not a list in JSON, such as ["open", 7]`, text.Value(arg))
	}
	values := make([]any, len(list))
	for i, v := range list {
		values[i] = v
	}
	return values, nil
}

// LookupValue reads one value. Whatever is not JSON, and does not start as a string in JSON does, is a string as it stands.
func LookupValue(arg string) (any, error) {
	switch {
	case json.Valid([]byte(arg)):
		return json.RawMessage(arg), nil
	case arg == "" || strings.HasPrefix(arg, `"`):
		return nil, fmt.Errorf(`%s is not a value in JSON, such as "open" or 7`, text.Value(arg))
	}
	return arg, nil
}
