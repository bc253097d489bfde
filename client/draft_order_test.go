//go:build integration

package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// deciding drafts a function that reads one key after another, each of which it names by its number.
func (s space) deciding(d *client.Draft, f func(get func(int) string) ([]client.Write, error)) {
	s.ok(d.Transact(ctx, func(r *client.DraftReader) ([]client.Write, error) {
		return f(func(i int) string {
			found, err := r.Get(s.key(i))
			if err != nil {
				return ""
			}
			return string(found[0].Value)
		})
	}))
}

func (s space) writing(d *client.Draft, writes ...client.Write) {
	s.deciding(d, func(func(int) string) ([]client.Write, error) { return writes, nil })
}

func (s space) commitDraft(d *client.Draft, want string) {
	_, err := d.Commit(ctx, "")
	s.ok(err)
	s.same(s.rows(client.Current), want)
}

func TestTwinDraftsBothCommit(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	now, err := s.Now(ctx)
	s.ok(err)
	for i := range 2 {
		drafted, twin, read := s.Fixes().Draft(), s.Fixes().Draft(), s.Fixes().Draft()
		s.writing(drafted, client.Add(s.key(1), 50))
		for txn := range drafted.All() {
			txn.ReadAt = now // as if both had been given one timestamp
			s.ok(twin.Append(txn))
		}
		var file bytes.Buffer
		s.ok(errors.Join(twin.Encode(&file), read.Decode(&file)))
		for _, d := range []*client.Draft{read, twin} {
			s.commitDraft(d, fmt.Sprintf("[1=%d]", 50+50*i))
		}
	}
}

func TestRedraftedFunctionSeesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	s.set("", map[int]string{1: "London", 2: "500"})
	d := s.Fixes().Draft()
	s.deciding(d, func(get func(int) string) ([]client.Write, error) {
		return []client.Write{s.putOf(3, get(1)+get(2))}, nil
	})
	s.writing(d, client.Delete(s.key(2)))
	s.set("", map[int]string{1: "Paris"})
	s.commitDraft(d, "[1=Paris 3=Paris500]")
}

func TestFunctionThatWroteNothingIsRunAgain(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	d, idleRuns := s.Fixes().Draft(), 0
	s.deciding(d, func(get func(int) string) ([]client.Write, error) {
		if get(1) != "" {
			return []client.Write{s.putOf(4, "moved")}, nil
		}
		return []client.Write{s.putOf(2, "first")}, nil
	})
	for _, f := range []struct {
		read, put int
		heeds     bool
	}{{2, 2, false}, {4, 5, true}, {9, 9, true}} {
		s.deciding(d, func(get func(int) string) ([]client.Write, error) {
			if f.read == 9 {
				idleRuns++
			}
			if (get(f.read) != "") != f.heeds {
				return nil, nil
			}
			return []client.Write{s.putOf(f.put, "later")}, nil
		})
	}
	s.set("", map[int]string{1: "x"})
	s.commitDraft(d, "[1=x 2=later 4=moved 5=later]")
	s.same(idleRuns, 1)
}

func TestRedraftedFunctionIsRefusedAKeyOfALaterOne(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	s.set("", map[int]string{2: "500"})
	d := s.Fixes().Draft()
	s.deciding(d, func(get func(int) string) ([]client.Write, error) {
		if get(1) == "" {
			return []client.Write{s.putOf(3, "none")}, nil
		}
		return []client.Write{s.putOf(3, get(2))}, nil
	})
	s.writing(d, client.Delete(s.key(2)))
	s.ok(s.copying(d, 1, 4))
	s.set("", map[int]string{1: "x"})
	for range 2 {
		_, err := d.Commit(ctx, "")
		s.fails(err, client.ErrConflict)
		s.same(strings.Contains(err.Error(), "part of the draft"), true)
		s.same(s.rows(client.Current), "[1=x 4=x+]")
	}
}

func TestFunctionThatFailsHoldsUpOnlyThoseThatShareItsKeys(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	s.set("", map[int]string{2: "500"})
	d, declined := s.Fixes().Draft(), errors.New("declined")
	s.deciding(d, func(get func(int) string) ([]client.Write, error) {
		if get(1) == "locked" {
			return nil, declined
		}
		return []client.Write{s.putOf(3, get(2))}, nil
	})
	s.writing(d, client.Delete(s.key(2)))
	s.ok(s.copying(d, 1, 4))
	s.set("", map[int]string{1: "locked"})
	_, err := d.Commit(ctx, "")
	s.same(errors.Is(err, declined), true)
	s.same(s.rows(client.Current), "[1=locked 2=500 4=locked+]")
	s.set("", map[int]string{1: "open"})
	s.commitDraft(d, "[1=open 3=500 4=locked+]")
}

func TestErasedKeyHoldsUpNoOtherFunction(t *testing.T) {
	s, _ := ownCluster(t, nil)
	d := s.Fixes().Draft()
	s.writing(d, s.putOf(0, "unlisted"))
	for i := range 3 {
		s.deciding(d, func(get func(int) string) ([]client.Write, error) {
			return []client.Write{s.putOf(i, get(i)+"+"), s.putOf(9, get(9)+"+")}, nil
		})
	}
	_, err := s.Erase(ctx, []client.Span{client.Key(s.key(0))}, "asked for")
	s.ok(err)
	for range 2 {
		_, err = d.Commit(ctx, "")
		s.fails(err, client.ErrErased)
		s.same(s.rows(client.Current), "[1=+ 2=+ 9=++]")
	}
	s.ok(s.Fixes().Draft().Transact(ctx, func(r *client.DraftReader) ([]client.Write, error) {
		_, err := r.Scan(s.all()[0])
		s.same(r.Erased(), fmt.Sprint([]client.Span{client.Key(s.key(0))}))
		return nil, err
	}))
}

func TestDraftReadsADeletedKeyWhoseAddsCancel(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	d := s.Fixes().Draft()
	for _, w := range []client.Write{client.Delete(s.key(1)), client.Add(s.key(1), 50), client.Add(s.key(1), -50)} {
		s.writing(d, w)
	}
	s.ok(s.copying(d, 1, 2))
	s.commitDraft(d, "[1=0 2=0+]")
}

func TestDraftHasOneRest(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	d := s.Fixes().Draft()
	s.ok(s.copying(d, 1, 1))
	s.set("", map[int]string{1: "b"})
	fix, err := s.Fixes().Run(ctx, client.FixPlan{Draft: d})
	s.ok(err)
	for range 2 {
		rest, err := d.Rest(ctx, fix)
		s.ok(err)
		s.commitDraft(rest, "[1=b+]")
	}
	s.commitDraft(d, "[1=b+]")
}

func TestCommitOwnsUpToAnEarlierFix(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	d := s.Fixes().Draft()
	now, err := s.Now(ctx)
	s.ok(err)
	s.ok(d.Append(client.DraftTxn{ReadAt: now, Writes: []client.Write{s.putOf(1, "ours")}}))
	s.writing(d, client.Add(s.key(2), 50))
	s.set("", map[int]string{1: "theirs"})
	_, err = s.Fixes().Run(ctx, client.FixPlan{Draft: d})
	s.ok(err)
	if _, err = d.Commit(ctx, ""); !strings.Contains(fmt.Sprint(err), "part of the draft") {
		t.Errorf("the commit ended with %v", err)
	}
}

func TestSilentFunctionThatStaysSilentIsRefused(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	d := s.Fixes().Draft()
	s.deciding(d, func(get func(int) string) ([]client.Write, error) {
		return []client.Write{s.putOf(1, get(3))}, nil
	})
	s.deciding(d, func(get func(int) string) ([]client.Write, error) {
		get(1)
		get(2)
		return nil, nil
	})
	s.writing(d, s.putOf(2, "corrected"))
	s.set("", map[int]string{3: "saved"})
	_, err := d.Commit(ctx, "")
	knownbug.Shows(t, "function 2 of the draft now uses the key", err)
}
