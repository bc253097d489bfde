//go:build integration

package client_test

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// copying drafts a transaction that puts what one key holds, with a mark after it, in another.
func (s space) copying(d *client.Draft, from, to int) error {
	return d.Update(ctx, [][]byte{s.key(from)}, func(current []client.Version) ([]client.Write, error) {
		return []client.Write{client.Put(s.key(to), append(slices.Clone(current[0].Value), '+'))}, nil
	})
}

func TestEveryReadOfADraftIsACondition(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c, 2, 11, 20)
	s.set("", map[int]string{1: "a", 2: "b", 20: "x"})
	d := s.Fixes().Draft()
	for _, pair := range [][2]int{{1, 11}, {2, 12}, {3, 13}, {12, 14}, {1, 15}} {
		s.ok(s.copying(d, pair[0], pair[1]))
	}
	s.ok(d.Transact(ctx, func(r *client.DraftReader) ([]client.Write, error) {
		rows, err := r.Scan(client.Span{Start: s.key(20), End: s.key(30)})
		return []client.Write{client.Put(s.key(16), []byte(strconv.Itoa(len(rows))))}, err
	}))
	s.same(s.rows(client.Current), "[1=a 2=b 20=x]")

	p, err := s.Fixes().Preview(ctx, client.FixPlan{Draft: d})
	s.ok(err)
	defer p.Close()
	view, err := p.View(ctx)
	s.ok(err)
	s.same(s.show(s.Scan(ctx, s.all(), client.ScanOptions{AfterRewind: view})), "[1=a 2=b 11=a+ 12=b+ 13=+ 14=b++ 15=a+ 16=1 20=x]")

	// A key that was read, one that was absent, one that is put without being read, and one in a scanned span.
	s.set("", map[int]string{2: "B", 3: "C", 15: "mine", 21: "y"})
	fix, err := s.Fixes().Run(ctx, p.Plan)
	s.ok(err)
	s.same([]uint64{fix.Fix.Account.Fixed, fix.Fix.Account.Kept}, "[1 5]")
	s.same(s.rows(client.Current), "[1=a 2=B 3=C 11=a+ 15=mine 20=x 21=y]")

	rest, err := d.Rest(ctx, fix)
	s.ok(err)
	s.same(rest.Len(), 5)
	_, err = rest.Rest(ctx, fix)
	s.fails(err, client.ErrInvalid)
	_, err = rest.Commit(ctx, "")
	s.ok(err)
	s.same(s.rows(client.Current), "[1=a 2=B 3=C 11=a+ 12=B+ 13=C+ 14=B++ 15=a+ 16=2 20=x 21=y]")
}

func TestDraftSeesItsOwnWrites(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	s.set("", map[int]string{1: "10", 2: "gone", 4: "kept"})
	d := s.Fixes().Draft()
	for range 2 {
		s.ok(d.Transact(ctx, func(*client.DraftReader) ([]client.Write, error) {
			return []client.Write{client.Add(s.key(1), 5), client.Delete(s.key(2)), client.Put(s.key(3), []byte("new"))}, nil
		}))
	}
	stop := errors.New("stop")
	err := d.Transact(ctx, func(r *client.DraftReader) ([]client.Write, error) {
		rows, err := r.Scan(s.all()[0])
		s.ok(err)
		var values []string
		for _, row := range rows {
			values = append(values, string(row.Value))
		}
		s.same(values, "[20 new kept]")
		return []client.Write{client.Delete(s.key(4))}, stop
	})
	s.same([]any{err, d.Len()}, []any{stop, 2})

	var all errgroup.Group
	for range 20 {
		all.Go(func() error { return s.copying(d, 5, 5) })
	}
	s.ok(all.Wait())
	_, err = d.Commit(ctx, "")
	s.ok(err)
	s.same(s.rows(client.Current), "[1=20 3=new 4=kept 5=++++++++++++++++++++]")
}

func TestDraftSurvivesItsFileAndAppliesOnce(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	now, err := s.Now(ctx)
	s.ok(err)
	d, read := s.Fixes().Draft(), s.Fixes().Draft()
	s.ok(d.Append(client.DraftTxn{
		ReadAt: now, Reads: [][]byte{append(s.key(9), 0xff)}, ReadSpans: []client.Span{{Start: s.key(7), End: s.key(8)}},
		Writes: []client.Write{client.Put(s.key(1), nil), client.Put(s.key(2), []byte("\xff\n")), client.Add(s.key(3), -1<<62), client.Delete(s.key(4))},
	}))
	s.ok(d.Append(client.DraftTxn{ReadAt: now, Writes: []client.Write{client.Add(s.key(5), 1)}}))
	s.fails(d.Append(client.DraftTxn{ReadAt: now, Writes: []client.Write{client.DeleteSpan(s.all()[0])}}), client.ErrInvalid)
	var file bytes.Buffer
	s.ok(d.Encode(&file))
	s.same(bytes.Count(file.Bytes(), []byte("\n")), 2)
	s.ok(read.Decode(&file))
	for _, draft := range []*client.Draft{read, d} {
		_, err = s.Fixes().Run(ctx, client.FixPlan{Draft: draft})
		s.ok(err)
		s.same(s.rows(client.Current), "[1= 2=\xff\n 3=-4611686018427387904 5=1]")
	}
}
