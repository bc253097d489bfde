package httpapi

import (
	"bytes"
	"encoding"
	"errors"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/client"
)

// Input is read strictly. A misspelt as_of would otherwise read the present, and an only_tags that is null or
// misspelt would rewind everyone's writes.

const (
	// maxBody has room for the largest transaction in base64.
	maxBody = client.MaxTxnBytes * 3 / 2
	// maxTokens bounds what a body decodes to, since the two bytes of an empty object become a whole struct.
	maxTokens = 8 * client.MaxRewindSpans
	// A body of up to smallBody bytes and fewParts objects needs no such bound.
	smallBody = 16 << 10
	fewParts  = 64
	// objectBytes and stringBytes are about what those decode to, besides their text.
	objectBytes = 256
	stringBytes = 24
)

// read fills in an operation's input from the request's path, and from its query or, for a POST, its body.
func (c *call) read(in any) error {
	err := c.readQuery(c.r.URL.RawQuery, in)
	if err != nil {
		return err
	}
	if c.r.Method == http.MethodPost {
		err = c.readBody(in)
	} else if c.r.ContentLength != 0 {
		err = invalid("a %s takes its arguments in the query, and no body", c.r.Method)
	}
	if p := paramsOf(c.op.in)["id"]; p.inPath && err == nil {
		err = p.set(reflect.ValueOf(in).Elem(), []string{c.r.PathValue(p.name)})
	}
	return err
}

func (c *call) readQuery(raw string, in any) error {
	target, params := reflect.ValueOf(in).Elem(), paramsOf(c.op.in)
	query, err := url.ParseQuery(raw)
	if err != nil {
		return invalid("the query cannot be read: %v", err)
	}
	for name, values := range query {
		switch p, known := params[name]; {
		case c.r.Method == http.MethodPost:
			return invalid("a POST takes its arguments in the body, and not %.60q in the query", name)
		case !known || p.inPath:
			return invalid("this operation has no parameter %.60q", name)
		default:
			if err := p.set(target, values); err != nil {
				return err
			}
		}
	}
	return nil
}

// param is a member of an input struct. The only one that a path has is an id.
type param struct {
	reflect.StructField
	name   string
	inPath bool
}

var paramsByType sync.Map

func paramsOf(in reflect.Type) map[string]param {
	if known, ok := paramsByType.Load(in); ok {
		return known.(map[string]param)
	}
	params := map[string]param{}
	for _, f := range reflect.VisibleFields(in) {
		if name := f.Tag.Get("path"); name != "" {
			params[name] = param{f, name, true}
		} else if name, _, _ = strings.Cut(f.Tag.Get("json"), ","); name != "" {
			params[name] = param{f, name, false}
		}
	}
	paramsByType.Store(in, params)
	return params
}

func (p param) repeats() bool {
	return p.Type.Kind() == reflect.Slice && p.Type != reflect.TypeFor[Bytes]()
}

func (p param) set(in reflect.Value, values []string) error {
	field := in.FieldByIndex(p.Index)
	if p.repeats() {
		field.Set(reflect.MakeSlice(p.Type, len(values), len(values)))
	} else if len(values) > 1 {
		return invalid("%s may be given only once", p.name)
	}
	for i, value := range values {
		target := field
		if p.repeats() {
			target = field.Index(i)
		}
		if value == "" {
			return invalid("%s is empty", p.name)
		} else if parseInto(target, value) != nil {
			return invalid("%s must be %s, and is %.60q", p.name, expected(target.Type()), value)
		}
	}
	return nil
}

func parseInto(target reflect.Value, text string) (err error) {
	if target.Kind() == reflect.Pointer { // it tells an empty parameter from none
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	switch to := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		err = to.UnmarshalText([]byte(text))
	case *bool:
		*to, err = strconv.ParseBool(text)
	case *uint64:
		*to, err = strconv.ParseUint(text, 10, 64)
	default:
		target.SetString(text)
	}
	return err
}

func (c *call) readBody(in any) error {
	body, err := c.receive()
	if err != nil && problemOf(err, false).Code != codeUnavailable {
		discardBody(c.w, c.r)
	}
	if err != nil || len(body) == 0 {
		return err
	}
	return c.decodeBody(body, in)
}

func (c *call) decodeBody(body []byte, in any) error {
	body = bytes.TrimPrefix(body, []byte("\ufeff")) // as editors on Windows save a file
	if len(body) > smallBody || bytes.Count(body, []byte("{")) > fewParts || bytes.Contains(body, []byte("null")) {
		longestList := client.MaxRewindSpans
		if _, ok := in.(*TxnRequest); ok {
			longestList = client.MaxTxnOps
		}
		decoded, err := checkTokens(body, int64(longestList))
		if err == nil && decoded > len(body) {
			err = c.holdBody(decoded)
		}
		if err != nil {
			return err
		}
	}
	return explain(json.Unmarshal(body, in, json.RejectUnknownMembers(true)))
}

// receive reads the body once the node has memory for it. One of unknown length counts as the longest, unless it turns out small.
func (c *call) receive() ([]byte, error) {
	if size := c.r.ContentLength; size > maxBody {
		return nil, errLongBody
	} else if size >= 0 {
		body, err := c.receiveMore(nil, int(size))
		if err == nil && len(body) < int(size) {
			err = unreceived(io.ErrUnexpectedEOF)
		}
		return body, err
	}
	body, err := c.receiveMore(nil, pieceBytes)
	if len(body) == pieceBytes && err == nil {
		body, err = c.receiveMore(body, maxBody+1)
	}
	if len(body) > maxBody {
		err = errLongBody
	}
	return body, err
}

// discardBody reads a body that has been refused. Most callers look for the answer only once they have
// sent it all, and would take a reset connection for an unknown outcome.
func discardBody(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Expect") == "" {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(pieceTime))
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

var errLongBody = problemf(codeLimit, "a request may have %d MiB, and a transaction %d MiB of keys and values", maxBody>>20, client.MaxTxnBytes>>20)

func unreceived(err error) error {
	return problemf(codeUnavailable, "the request did not arrive in full: %v", err)
}

// holdBody replaces the memory that the body holds. It waits only for more than a body of smallBody bytes can decode to.
func (c *call) holdBody(size int) error {
	c.Bodies.Release(c.grant)
	grant, refusal := c.Bodies.Admit(c.ctx, min(size, client.MaxTxnBytes))
	if c.grant = grant; refusal != nil {
		return refusal
	}
	return nil
}

// receiveMore reads on from the start of a body, until it has size bytes or has ended.
func (c *call) receiveMore(start []byte, size int) ([]byte, error) {
	if err := c.holdBody(size); err != nil {
		return nil, err
	}
	body := make([]byte, size)
	n := copy(body, start)
	err := inPieces(body[n:], http.NewResponseController(c.w).SetReadDeadline, func(piece []byte) (got int, err error) {
		var more int
		err = c.ctx.Err() // or a slow body would hold its memory long after the request had run out of time
		for ; got < len(piece) && err == nil; got += more {
			more, err = c.r.Body.Read(piece[got:])
		}
		n += got
		return got, err
	})
	if err != nil {
		return nil, unreceived(err)
	}
	return body[:n], nil
}

var errManyParts = problemf(codeLimit, "the request has too many parts: a transaction may have %d operations, and a rewind %d spans", client.MaxTxnOps, client.MaxRewindSpans)

// checkTokens returns about how many bytes a body's structure decodes to. longestList bounds each array of objects.
func checkTokens(body []byte, longestList int64) (decoded int, _ error) {
	tokens := jsontext.NewDecoder(bytes.NewBuffer(body))
	for range maxTokens {
		switch token, err := tokens.ReadToken(); {
		case err != nil:
			return decoded, nil // the end, or else a mistake for the decoder to report
		case token.Kind() == 'n':
			return 0, invalid("%s is null; leave a member out if it has no value", placeOf(tokens.StackPointer()))
		case token.Kind() == '"':
			decoded += stringBytes
		case token.Kind() == '{':
			if _, length := tokens.StackIndex(tokens.StackDepth() - 1); length > longestList {
				return 0, errManyParts
			}
			decoded += objectBytes
		}
	}
	return 0, errManyParts
}

func placeOf(pointer jsontext.Pointer) string {
	if pointer == "" {
		return "the body"
	}
	return string(pointer[:min(len(pointer), 200)])
}

// explain words an error of the decoder without Go's types.
func explain(err error) error {
	wrong, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case err == nil:
		return nil
	case !ok:
		return invalid("the body is not JSON in UTF-8: %.300s", strings.TrimPrefix(err.Error(), "jsontext: "))
	case wrong.GoType == reflect.TypeFor[Bytes]() || !errors.Is(err, json.ErrUnknownName):
		return invalid("%s must be %s", placeOf(wrong.JSONPointer), expected(wrong.GoType))
	case strings.HasSuffix(string(wrong.JSONPointer), "_base64"):
		return invalid(`%s is not a member of this request; give bytes that are not UTF-8 as {"base64":"..."} in place of the string`, placeOf(wrong.JSONPointer))
	default:
		return invalid("%s is not a member of this request", placeOf(wrong.JSONPointer))
	}
}

// expected says what JSON a type takes.
func expected(t reflect.Type) string {
	if s := scalars[t]; s != nil {
		return s.Description
	}
	switch t.Kind() {
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "an array"
	case reflect.Struct:
		return "an object"
	default:
		return "a whole number that is not negative"
	}
}
