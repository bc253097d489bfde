package client

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// draftLine is a transaction in a draft's file. docs/fix.md describes the format, which the HTTP API shares.
type draftLine struct {
	ReadAt    Timestamp        `json:"read_at"`
	Reads     []document.Bytes `json:"reads,omitempty"`
	ReadSpans []draftSpan      `json:"read_spans,omitempty"`
	Writes    []draftWrite     `json:"writes"`
	Nonce     string           `json:"nonce,omitzero"`
}

type draftSpan struct {
	Prefix document.Bytes `json:"prefix,omitzero"`
	Start  document.Bytes `json:"start,omitzero"`
	End    document.Bytes `json:"end,omitzero"`
}

type draftWrite struct {
	Put    document.Bytes `json:"put,omitzero"`
	Add    document.Bytes `json:"add,omitzero"`
	Delete document.Bytes `json:"delete,omitzero"`
	Value  document.Bytes `json:"value,omitzero"`
	Amount *string        `json:"amount,omitzero"`
}

// Encode writes the draft as JSON, one transaction a line. Draft.Decode and `ebb fix --apply` read that.
func (d *Draft) Encode(w io.Writer) error {
	out := bufio.NewWriter(w)
	encoder := jsontext.NewEncoder(out)
	for t := range d.All() {
		line := draftLine{
			Nonce: t.Nonce, ReadAt: t.ReadAt, Reads: each(t.Reads, func(key []byte) document.Bytes { return key }), Writes: each(t.Writes, draftWriteOf),
			ReadSpans: each(t.ReadSpans, func(s Span) draftSpan { return draftSpan{Start: s.Start, End: append(document.Bytes(nil), s.End...)} }),
		}
		if err := json.MarshalEncode(encoder, line); err != nil {
			return err
		}
	}
	return out.Flush()
}

func draftWriteOf(w Write) draftWrite {
	switch w.kind {
	case pb.Write_PUT:
		return draftWrite{Put: w.key, Value: append(document.Bytes{}, w.value...)}
	case pb.Write_ADD:
		return draftWrite{Add: w.key, Amount: new(strconv.FormatInt(w.amount, 10))}
	default:
		return draftWrite{Delete: w.key}
	}
}

// maxDraftFile bounds a draft's file, in which a byte can take six.
const maxDraftFile = 8 * keys.MaxDraftBytes

// Decode appends the transactions that Encode, or any program, has written. After an error the draft has those before it.
func (d *Draft) Decode(r io.Reader) error {
	limited := &io.LimitedReader{R: r, N: maxDraftFile}
	for decoder, n := jsontext.NewDecoder(limited), 1; ; n++ {
		var line draftLine
		err := json.UnmarshalDecode(decoder, &line, json.RejectUnknownMembers(true))
		if limited.N == 0 {
			return errorf(ErrLimit, "the file takes over %d MiB; divide it into several fixes", maxDraftFile>>20)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = d.appendLine(line)
		}
		if errors.Is(err, ErrLimit) {
			return errorf(ErrLimit, "transaction %d: %v", n, err)
		} else if err != nil {
			return errorf(ErrInvalid, "transaction %d: %s", n, explainDraftError(err))
		}
	}
}

func explainDraftError(err error) string {
	const form = `a transaction looks like {"read_at":"TIMESTAMP","reads":["KEY"],"writes":[{"put":"KEY","value":"TEXT"},{"add":"KEY","amount":"5"},{"delete":"KEY"}]}`
	misfit, wrongShape := errors.AsType[*json.SemanticError](err)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return "the file ends in the middle of it"
	case wrongShape && errors.Is(err, json.ErrUnknownName):
		return "the member " + string(misfit.JSONPointer) + " is not known; " + form
	case wrongShape:
		return cmp.Or(string(misfit.JSONPointer), "it") + " is of the wrong kind; values, amounts and timestamps are strings, and " + form
	}
	return strings.TrimPrefix(err.Error(), "jsontext: ")
}

func (d *Draft) appendLine(line draftLine) error {
	t := DraftTxn{Nonce: line.Nonce, ReadAt: line.ReadAt, Reads: each(line.Reads, func(key document.Bytes) []byte { return key })}
	for _, s := range line.ReadSpans {
		if bounded := s.Start != nil || s.End != nil; bounded == (s.Prefix != nil) {
			return errors.New("a span has either a prefix, or a start and an end")
		} else if bounded {
			t.ReadSpans = append(t.ReadSpans, Span{s.Start, s.End})
		} else {
			t.ReadSpans = append(t.ReadSpans, Prefix(s.Prefix))
		}
	}
	for _, w := range line.Writes {
		write, err := w.write()
		if err != nil {
			return err
		}
		t.Writes = append(t.Writes, write)
	}
	return d.Append(t)
}

func (w draftWrite) write() (Write, error) {
	switch [...]bool{w.Put != nil, w.Value != nil, w.Add != nil, w.Amount != nil, w.Delete != nil} {
	case [...]bool{true, true, false, false, false}:
		return Put(w.Put, w.Value), nil
	case [...]bool{false, false, true, true, false}:
		amount, err := strconv.ParseInt(*w.Amount, 10, 64)
		if err != nil {
			return Write{}, errors.New("an amount is a whole number of 64 bits, in a string")
		}
		return Add(w.Add, amount), nil
	case [...]bool{false, false, false, false, true}:
		return Delete(w.Delete), nil
	}
	return Write{}, errors.New("a write is put with value, add with amount, or delete")
}
