package httpapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// scalars describes the types that have an encoding of their own. Errors use the same words.
var scalars = map[reflect.Type]*huma.Schema{
	reflect.TypeFor[client.Timestamp]():       {Type: huma.TypeString, Pattern: `^[0-9]+$`, Description: `a timestamp: Unix microseconds in a string, such as "1799157660000000"`},
	reflect.TypeFor[result.Amount]():          {Type: huma.TypeString, Pattern: `^[-+]?[0-9]+$`, Description: `a signed 64-bit integer in a string, such as "-50"`},
	reflect.TypeFor[client.TransactionID]():   {Type: huma.TypeString, Description: "the id of a transaction, from a list of them"},
	reflect.TypeFor[client.TransactionList](): {Type: huma.TypeString, Description: "a reference to a list of transactions, from a preview"},
	reflect.TypeFor[Time]():                   {Type: huma.TypeString, Description: `a time in a string: a timestamp, "now", "-5m" or "2027-01-05T14:01:00Z"`},
	reflect.TypeFor[Duration]():               {Type: huma.TypeString, Description: `a length of time, such as "90s", "1h30m" or "3d"`},
	reflect.TypeFor[Code]():                   {Type: huma.TypeString, Enum: codeNames(), Description: "the kind of an error"},
	reflect.TypeFor[Bytes](): {Description: `a string, or {"base64":"..."} for bytes that are not UTF-8`, OneOf: []*huma.Schema{
		{Type: huma.TypeString},
		{Type: huma.TypeObject, Required: []string{"base64"}, Properties: map[string]*huma.Schema{"base64": {Type: huma.TypeString, ContentEncoding: "base64"}}},
	}},
}

func codeNames() (names []any) {
	for _, c := range codes {
		names = append(names, string(c.code))
	}
	return names
}

// registry gives Huma the schemas of the types that it cannot work out by reflection.
type registry struct{ huma.Registry }

func (r registry) Schema(t reflect.Type, _ bool, _ string) *huma.Schema {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if encoded, ok := reflect.Zero(t).Interface().(interface{ Of() reflect.Type }); ok {
		t = encoded.Of()
	}
	if t.Kind() != reflect.Struct && scalars[t] == nil {
		s := huma.SchemaFromType(r, t)
		s.Nullable = false
		return s
	}
	name := schemaName(t)
	if _, known := r.Map()[name]; !known {
		if r.Map()[name] = scalars[t]; scalars[t] == nil {
			s := huma.SchemaFromType(r, t)
			s.AdditionalProperties = nil // later builds may add members to an answer
			r.Map()[name] = s
		}
	}
	return &huma.Schema{Ref: schemaPrefix + name}
}

const schemaPrefix = "#/components/schemas/"

var generic = regexp.MustCompile(`^(\w+)\[.*\.(\w+)\]$`)

// schemaName turns Page[result.Row] into RowPage.
func schemaName(t reflect.Type) string { return generic.ReplaceAllString(t.Name(), "$2$1") }

// Document returns the API's description in OpenAPI 3.1.
func Document(version string) *huma.OpenAPI {
	schemas := registry{huma.NewMapRegistry(schemaPrefix, huma.DefaultSchemaNamer)}
	doc := &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info: &huma.Info{Title: "Ebb", Version: version, Description: "A key-value database that can be read as of a past time, and rewound to one. " +
			"Unknown parameters and members are refused, and so is null."},
		Components: &huma.Components{Schemas: schemas.Registry, SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}},
		Security:   []map[string][]string{{"token": {}}, {}},
	}
	for i := range operations {
		doc.AddOperation(operations[i].describe(schemas))
	}
	return doc
}

func (op *operation) describe(schemas registry) *huma.Operation {
	content := func(mediaType []string, t reflect.Type) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{mediaType[0]: {Schema: schemas.Schema(t, true, "")}}
	}
	timestamp := schemas.Schema(reflect.TypeFor[client.Timestamp](), true, "")
	success := &huma.Response{Description: "The result.", Content: content(jsonType, op.out), Headers: map[string]*huma.Param{
		timeHeader:    {Description: "The node's clock.", Schema: timestamp},
		clusterHeader: {Description: "The id of the node's cluster.", Schema: &huma.Schema{Type: huma.TypeString}},
	}}
	if op.lines {
		success.Description, success.Content = "One of these on each line.", content(linesType, op.out)
	}
	if op.readsSpans() {
		erased := schemas.Schema(reflect.TypeFor[[]result.Span](), true, "")
		erased.Description = "The erased spans that the answer leaves out, if any."
		schemas.Map()[strings.TrimPrefix(success.Content[jsonType[0]].Schema.Ref, schemaPrefix)].Properties["erased"] = erased
	}
	method, path, _ := strings.Cut(op.pattern, " ")
	described := &huma.Operation{Method: method, Path: path, OperationID: op.id, Summary: op.summary, Responses: map[string]*huma.Response{
		"200": success, "default": {Description: "An error.", Content: content(jsonType, reflect.TypeFor[Failure]())},
	}}

	params := paramsOf(op.in)
	for _, name := range slices.Sorted(maps.Keys(params)) {
		if p := params[name]; method != http.MethodPost || p.inPath {
			described.Parameters = append(described.Parameters, p.describe(schemas))
		} else {
			described.RequestBody = &huma.RequestBody{Required: true, Content: content(jsonType, op.in)}
		}
	}
	header := func(wanted bool, name string, schema *huma.Schema, description string) {
		if wanted {
			described.Parameters = append(described.Parameters, &huma.Param{Name: name, In: "header", Schema: schema, Description: description})
		}
	}
	header(op.keyed, keyHeader, &huma.Schema{Type: huma.TypeString, MaxLength: new(client.MaxIdempotencyKey)},
		"Makes it safe to send the request again, to any node. It applies once, and each copy gets the first answer.")
	header(op.changes, sentHeader, timestamp, "The latest "+timeHeader+" that the caller has seen. A request that is held up on its way is then refused.")
	header(op.changes && !op.keyed && !op.lines, callHeader, &huma.Schema{Type: huma.TypeString},
		"A recent timestamp, a dash and some unique text. For a minute from that time, the request may be sent again to any node, and applies once.")
	header(op.changes && !op.keyed, reasonHeader, &huma.Schema{Type: huma.TypeString}, "Why the change is made, for the audit log.")
	header(true, clusterHeader, &huma.Schema{Type: huma.TypeString}, "The id of the cluster that is meant. A node of any other refuses the request.")
	header(op.id == "get" || op.id == "txn" || op.id == "batch", askRouteHeader, &huma.Schema{Type: huma.TypeString},
		"If it is given, a node that does not lead the key names the one that does in "+routeHeader+", as ADDRESS,START,END with the range's bounds in base64.")
	header(true, timeoutHeader, &huma.Schema{Type: huma.TypeInteger}, "How long the node may work on the request.")
	return described
}

func (p param) describe(schemas registry) *huma.Param {
	described := &huma.Param{Name: p.name, In: "query", Description: p.Tag.Get("doc"), Required: !strings.Contains(p.Tag.Get("json"), "omitzero")}
	if p.inPath {
		described.In = "path"
	}
	// In a query, bytes are only percent-encoded.
	switch text := (&huma.Schema{Type: huma.TypeString}); p.Type {
	case reflect.TypeFor[Bytes]():
		described.Schema = text
	case reflect.TypeFor[[]Bytes]():
		described.Schema = &huma.Schema{Type: huma.TypeArray, Items: text}
	default:
		described.Schema = schemas.Schema(p.Type, true, "")
	}
	return described
}

// describe serves the document, which it makes when it is first asked for.
func describe(version string) http.Handler {
	encode := sync.OnceValues(func() ([]byte, error) { return json.MarshalIndent(Document(version), "", " ") })
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		body, err := encode()
		if err != nil {
			writeProblem(w, problemOf(err, false))
			return
		}
		setHeaders(w.Header(), jsonType)
		_, _ = w.Write(body)
	})
}
