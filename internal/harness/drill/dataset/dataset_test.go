package dataset

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"
)

func set(t testing.TB, s Shape, worker int) *Set {
	t.Helper()
	d, err := New(s, worker)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

var shape = Shape{Prefix: "drill/", Seed: 1, Invoices: 1010, Corrupt: 300, Spans: 3, ValueSize: 256, Workers: 3}

func TestKeysSortAsTheirNumbersAndParseBack(t *testing.T) {
	for _, prefix := range []string{"d", "fourteen-bytes"} {
		s := shape
		s.Prefix = prefix
		d := set(t, s, 0)
		keys := []Key{d.Issued(0).Start + 1, d.Issued(0).End - 1, d.Issued(1).Start, d.All().End - 1}
		for k := range d.Fixed().End + 1 {
			keys = append(keys, k)
		}
		slices.Sort(keys)
		var previous []byte
		for _, k := range keys {
			b := d.Bytes(k)
			if got, ok := d.Parse(b); !ok || got != k || len(b) != KeySize || bytes.Compare(previous, b) >= 0 || !d.Resembles(b) {
				t.Fatalf("key %d is %q after %q, and parses as %d, %v", k, b, previous, got, ok)
			}
			previous = b
		}
	}
}

func TestParseRefusesOtherKeys(t *testing.T) {
	d := set(t, shape, 0)
	for _, key := range []string{
		"", "drill/acct/1", "drill/acct/000000000000000000101", "drill/acct/00000000000000000000x", "drill/acct/018446744073709551616",
		"drill/inv/0000000000000000001/11", "drill/inv/0000000000000000001-01", "drill/new/003/000000000000000000", "other/acct/000000000000000000001",
	} {
		if k, ok := d.Parse([]byte(key)); ok {
			t.Errorf("%q parses as %d", key, k)
		}
	}
}

func TestEveryKeyHasOneOwnerWhoIndexesItDensely(t *testing.T) {
	loaded := map[Key]bool{}
	for worker := range shape.Workers {
		d, next := set(t, shape, worker), 0
		for k := range d.Fixed().End {
			if d.Owner(k) == worker {
				if d.Index(k) != next || d.Own(next) != k {
					t.Fatalf("worker %d: key %d has index %d, want %d", worker, k, d.Index(k), next)
				}
				next++
			}
		}
		if k := d.Issued(worker).Start; d.Index(k) != next || d.Own(next) != k || d.Owner(k) != worker {
			t.Fatalf("worker %d: its first issued invoice has index %d, want %d", worker, d.Index(k), next)
		}
		for n := range d.OwnAccounts() * Slots {
			k := d.OwnLoaded(n)
			loaded[k] = d.Loaded(k) && d.Owner(k) == worker
		}
	}
	for k, ok := range loaded {
		if !ok {
			t.Errorf("key %d is not its worker's, or not loaded", k)
		}
	}
	if len(loaded) != 1010+101 {
		t.Errorf("%d keys are loaded", len(loaded))
	}
}

func TestDamage(t *testing.T) {
	d := set(t, shape, 0)
	harms := map[Harm]int{}
	for k := range d.Fixed().End {
		harms[d.Harm(k)]++
		if d.Damaged(k) != Among(d.Damage(), k) {
			t.Fatalf("key %d: Damaged is %v", k, d.Damaged(k))
		}
	}
	if harms[Overwritten] != 240 || harms[Deleted] != 30 || harms[Created] != 30 || d.Harmed() != 300 || len(d.Damage()) != 3 {
		t.Errorf("harms %v in %v", harms, d.Damage())
	}
	for k := range d.Fixed().End {
		shares := 0
		for n := range 4 {
			if Among(Share(d.Damage(), n, 4), k) {
				shares++
			}
		}
		if d.Damaged(k) != (shares == 1) || shares > 1 {
			t.Fatalf("key %d is in %d shares", k, shares)
		}
	}
}

func TestSplitsGiveTheDamageItsRanges(t *testing.T) {
	s := shape
	s.Spans = 1
	d := set(t, s, 0)
	splits := d.Splits(20, 7)
	inside := slices.DeleteFunc(slices.Clone(splits), func(k Key) bool { return !d.Damaged(k) })
	if !slices.IsSorted(splits) || len(inside) != 20 || len(splits) != 20+7+s.Workers {
		t.Errorf("%d splits, %d in the damage: %v", len(splits), len(inside), splits)
	}
}

func TestIdentifyNoticesAnyChangedByte(t *testing.T) {
	for _, size := range []int{8, 13, 20, 256} {
		s := shape
		s.ValueSize = size
		d := set(t, s, 0)
		value := d.Value(5, 77)
		if got := d.Identify(5, value); got != 77 {
			t.Fatalf("size %d: write 77 reads as %d", size, got)
		}
		if d.Identify(6, value) != Garbled || d.Identify(5, value[1:]) != Garbled {
			t.Errorf("size %d: another key's value, or a short one, passes", size)
		}
		for i := range value {
			value[i]++
			if d.Identify(5, value) != Garbled {
				t.Errorf("size %d: a change of byte %d passes", size, i)
			}
			value[i]--
		}
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	d := set(t, shape, 0)
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	for i := range 1000 {
		_, _ = w.Write(d.Value(Key(i%40), WriteID(i/40+1)))
	}
	if err := w.Close(); err != nil || packed.Len() < 256_000 {
		t.Errorf("256,000 bytes pack into %d (%v)", packed.Len(), err)
	}
}

func BenchmarkCheckRow(b *testing.B) {
	d := set(b, shape, 0)
	key, value := d.Bytes(500), d.Value(500, 1)
	for b.Loop() {
		k, _ := d.Parse(key)
		d.Identify(k, value)
	}
}
