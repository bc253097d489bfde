package httpapi

import (
	"cmp"
	"encoding/json"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "GET /v1/lookup", id: "lookup", summary: "List the rows that have some values of a secondary index, in its order"}, lookUp)
	register(operation{pattern: "GET /v1/indexes", id: "indexes", summary: "List the secondary indexes, with their progress", timeout: client.DefaultTimeout},
		func(c *call, _ *struct{}) (*Page[result.Index], error) {
			indexes, err := client.IndexesOf(c.DB).List(c.ctx)
			return whole(indexes, result.IndexOf), err
		})
	register(change("POST /v1/indexes", "addIndex", "Add a secondary index, which is built in the background"), addIndex)
	register(change("DELETE /v1/indexes", "dropIndex", "Drop a secondary index"), func(c *call, in *nameParams) (result.ChangedIndex, error) {
		return result.ChangedIndex{Name: in.Name}, client.IndexesOf(c.DB).Drop(c.ctx, in.Name)
	})
}

// IndexRequest declares a secondary index.
type IndexRequest struct {
	Name  string       `json:"name"`
	Spans []SpanChoice `json:"spans"`
	On    string       `json:"on" doc:"A list of expressions over key and value, such as [value.status, value.due], or one alone."`
}

func addIndex(c *call, in *IndexRequest) (result.ChangedIndex, error) {
	spans, err := convertAll("spans", in.Spans, (*SpanChoice).span)
	if err == nil {
		err = client.IndexesOf(c.DB).Add(c.ctx, client.IndexSettings{Name: in.Name, Spans: spans, On: in.On})
	}
	return result.ChangedIndex{Name: in.Name}, err
}

// jsonText is a parameter that is written in JSON. It is empty only if it was not given.
type jsonText string

func (t *jsonText) UnmarshalText(text []byte) error {
	if *t = jsonText(text); len(text) == 0 {
		return errEmpty
	}
	return nil
}

func (t jsonText) value() any {
	if t == "" {
		return nil
	}
	return json.RawMessage(t)
}

type lookupParams struct {
	Index   string   `json:"index" doc:"Its name. Without any spans, or with all, the lookup covers all of its keys."`
	Equal   jsonText `json:"equal,omitzero" doc:"A list in JSON of the values of the first columns."`
	AtLeast jsonText `json:"at_least,omitzero" doc:"A bound on the column after those: a number or a string, in JSON."`
	Above   jsonText `json:"above,omitzero"`
	AtMost  jsonText `json:"at_most,omitzero"`
	Below   jsonText `json:"below,omitzero"`
	RowParams
	Reverse  bool `json:"reverse,omitzero"`
	KeysOnly bool `json:"keys_only,omitzero"`
	Paging
}

func (in *lookupParams) options() (opts client.LookupOptions, err error) {
	for _, bound := range []jsonText{in.AtLeast, in.Above, in.AtMost, in.Below} {
		if bound != "" && !json.Valid([]byte(bound)) {
			return opts, invalid("the bound %.100s is not JSON; put a string in double quotes", bound)
		}
	}
	var equal []json.RawMessage
	if in.Equal != "" && (json.Unmarshal([]byte(in.Equal), &equal) != nil || equal == nil) {
		return opts, invalid(`equal must be a list, such as ["open"]`)
	}
	opts = client.LookupOptions{
		Equal: result.Each(equal, func(v json.RawMessage) any { return v }), Where: in.Where, Reverse: in.Reverse, KeysOnly: in.KeysOnly,
		AtLeast: in.AtLeast.value(), Above: in.Above.value(), AtMost: in.AtMost.value(), Below: in.Below.value(),
	}
	if in.given() {
		if opts.Spans, err = in.spans(); in.All {
			opts.Spans = nil
		}
	}
	return opts, err
}

func lookUp(c *call, in *lookupParams) (*Page[result.Row], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	opts, err := in.options()
	if err = cmp.Or(err, p.fix(&p.At, "as_of", in.AsOf)); err != nil {
		return nil, err
	}
	if opts.AfterRewind, err = c.view(in.AfterRewindParams, in.AsOf); err != nil {
		return nil, err
	}
	asked, encode := p.At, result.AppendRow
	if in.KeysOnly {
		encode = result.AppendRowKey
	}
	opts.At, opts.Limit, opts.After = in.orPresent(asked), p.wanted(), string(p.Key)
	found := client.IndexesOf(c.DB).Lookup(p.ctx, in.Index, opts)
	var last client.IndexRow
	page, err := fill[result.Row](p, timed(p, &found.Listing), func(dst []byte, row client.IndexRow) []byte {
		last = row
		return encode(dst, row.Row)
	}, func(client.IndexRow) { p.Key = []byte(last.Cursor()) })
	if err == nil && len(page.Items) == 0 {
		err = c.checkBegun(asked)
	}
	return page, cmp.Or(err, in.check(found.Unjudged()))
}
