package httpapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() {
	register(operation{pattern: "GET /v1/get", id: "get", summary: "Read one key", timeout: client.DefaultTimeout}, (*call).get)
	register(operation{pattern: "POST /v1/get", id: "getMany", summary: "Read several keys at one time", timeout: client.DefaultTimeout}, (*call).getMany)
	register(operation{pattern: "GET /v1/scan", id: "scan", summary: "List the rows in some spans, all as of one time"}, (*call).scan)
	register(operation{pattern: "GET /v1/count", id: "count", summary: "Count the rows in some spans"}, (*call).count)
	register(operation{pattern: "GET /v1/now", id: "now", summary: "Get a timestamp at or above that of every acknowledged write"}, (*call).now)
	register(operation{pattern: "GET /v1/timestamp", id: "timestamp", summary: "Turn an age or a date into a timestamp"}, (*call).timestamp)
}

// GetRequest reads one key.
type GetRequest struct {
	Key  Bytes `json:"key"`
	AsOf Time  `json:"as_of,omitzero" doc:"The time to read at. Without it, the read is linearizable."`
	AfterRewindParams
}

// GetResult is a key's version. A key that is absent is no error.
type GetResult struct {
	result.KeyVersion
	AsOf client.Timestamp `json:"as_of" doc:"The time that it was read at."`
}

func (c *call) get(in *GetRequest) (result.Encoded[GetResult], error) {
	v, readAt, err := c.version(in, &c.loan)
	if c.tellRoute(in.Key); err != nil {
		return nil, err
	}
	return appendGetResult(nil, in.Key, v, readAt), nil
}

// version reads a key, and has room cover its value.
func (c *call) version(in *GetRequest, room *loan) (client.Version, client.Timestamp, error) {
	versions, readAt, err := c.versions(c.ctx, [][]byte{in.Key}, in.AsOf, in.AfterRewindParams)
	if err != nil {
		return client.Version{}, 0, err
	}
	return versions[0], readAt, room.cover(len(versions[0].Value))
}

// startGet is version without a wait, as client.Starter has it.
func (c *call) startGet(in *GetRequest, timeout time.Duration, room *loan, done func(client.Version, client.Timestamp, error)) bool {
	return in.AsOf == "" && in.AfterRewindParams == AfterRewindParams{} &&
		client.Starter{Client: c.DB}.Get(c.ctx, in.Key, timeout, func(v client.Version, readAt client.Timestamp, err error) {
			done(v, readAt, cmp.Or(err, room.cover(len(v.Value))))
		})
}

// getResultBytes is about the size of a GetResult.
func getResultBytes(key []byte, v client.Version) int {
	const otherBytes = 192
	return len(key) + len(v.Value)*4/3 + otherBytes
}

func appendGetResult(dst, key []byte, v client.Version, readAt client.Timestamp) []byte {
	dst = result.AppendKeyVersion(slices.Grow(dst, getResultBytes(key, v)), key, v)
	dst = append(dst[:len(dst)-len("}")], `,"as_of":"`...)
	return append(strconv.AppendInt(dst, int64(readAt), 10), `"}`...)
}

func (c *call) versions(ctx context.Context, keys [][]byte, asOf Time, after AfterRewindParams) ([]client.Version, client.Timestamp, error) {
	at, err := c.instant("as_of", asOf)
	if err != nil {
		return nil, 0, err
	}
	rewound, err := c.view(after, asOf)
	if err != nil {
		return nil, 0, err
	}
	versions, readAt, err := view.Get(ctx, c.DB, keys, at, rewound)
	if err == nil && !slices.ContainsFunc(versions, func(v client.Version) bool { return v.At != 0 }) {
		err = c.checkBegun(at)
	}
	return versions, readAt, err
}

// GetManyRequest reads several keys.
type GetManyRequest struct {
	Keys []Bytes `json:"keys"`
	AsOf Time    `json:"as_of,omitzero" doc:"The time to read at. Without it, the read is linearizable."`
	AfterRewindParams
}

// GetManyResult has a version for each key, in the same order.
type GetManyResult struct {
	Versions []result.Encoded[result.KeyVersion] `json:"versions"`
	AsOf     client.Timestamp                    `json:"as_of" doc:"The time that they were read at."`
}

func (c *call) getMany(in *GetManyRequest) (*GetManyResult, error) {
	versions, readAt, err := c.versions(c.metered(), result.Each(in.Keys, func(key Bytes) []byte { return key }), in.AsOf, in.AfterRewindParams)
	if err != nil {
		return nil, c.loan.explain(err)
	}
	size := 0
	for _, v := range versions { // a key that is asked for again takes room in the answer again
		size += len(v.Value)
	}
	if most := c.Memory.LargestAnswer(); int64(size) > most {
		return nil, problemf(codeLimit, "with this node's memory an answer may have %d MiB of values: ask for fewer keys", most>>20)
	}
	if err := c.loan.cover(size / copies); err != nil {
		return nil, err
	}
	out := &GetManyResult{AsOf: readAt}
	for i, v := range versions {
		out.Versions = append(out.Versions, result.AppendKeyVersion(nil, in.Keys[i], v))
	}
	return out, err
}

// RowParams choose rows.
type RowParams struct {
	SpanParams
	AsOf         Time `json:"as_of,omitzero" doc:"The time to read at. The default is now, which includes every acknowledged write."`
	Linearizable bool `json:"linearizable,omitzero" doc:"Without as_of, make the read linearizable. It may then cover at most 256 ranges that are being written, and holds their writers off for a moment."`
	AfterRewindParams
	WhereParams
}

// orPresent returns a timestamp or, if it is 0, the kind of current read that is asked for.
func (in *RowParams) orPresent(at client.Timestamp) client.Timestamp {
	if in.Linearizable {
		return at
	}
	return cmp.Or(at, client.AsOfNow)
}

type scanParams struct {
	RowParams
	Reverse  bool `json:"reverse,omitzero"`
	KeysOnly bool `json:"keys_only,omitzero"`
	Paging
}

func (c *call) scan(in *scanParams) (*Page[result.Row], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	spans, err := in.spans()
	if err = cmp.Or(err, p.fix(&p.At, "as_of", in.AsOf)); err != nil {
		return nil, err
	}
	after, err := c.view(in.AfterRewindParams, in.AsOf)
	if err != nil {
		return nil, err
	}
	asked, encode := p.At, result.AppendRow
	if in.KeysOnly {
		encode = result.AppendRowKey
	}
	rows := c.DB.Scan(p.ctx, spans, client.ScanOptions{At: in.orPresent(asked), AfterRewind: after, Limit: p.wanted(), Start: p.Key, Reverse: in.Reverse, KeysOnly: in.KeysOnly, Where: in.Where})
	page, err := fill[result.Row](p, timed(p, rows), encode, func(next client.Row) { p.Key = next.Key })
	if err == nil && len(page.Items) == 0 {
		err = c.checkBegun(asked)
	}
	return page, cmp.Or(err, in.check(rows.Unjudged()))
}

func (c *call) count(in *RowParams) (result.Count, error) {
	totals, err := c.totals(&aggregateParams{RowParams: *in})
	out := result.Count{At: totals.At}
	for _, only := range totals.Groups {
		out.Count = only.Count
	}
	return out, err
}

func (c *call) now(*struct{}) (result.Instant, error) {
	at, err := c.DB.Now(c.ctx)
	return result.Instant{At: at}, err
}

type timestampParams struct {
	Of Time `json:"of"`
}

func (c *call) timestamp(in *timestampParams) (result.Instant, error) {
	if in.Of == "" {
		return result.Instant{}, invalid("say of what, as in of=-5m")
	}
	at, err := c.fixedInstant("of", in.Of)
	return result.Instant{At: at}, err
}
