package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ebbkv/ebb/client"
)

const smallWave = 8000

func inMemory(text *string) File {
	return File{Name: "rows", Open: func() (io.ReaderAt, func(), error) { return strings.NewReader(*text), func() {}, nil }}
}

// checkSmall checks files with chunks and parts of a few rows.
func checkSmall(t *testing.T, texts []string) *Contents {
	t.Helper()
	was := chunkBytes
	chunkBytes = 200
	defer func() { chunkBytes = was }()
	var files []File
	for i := range texts {
		files = append(files, inMemory(&texts[i]))
	}
	c, err := checker{checked: new(atomic.Int64), waveBytes: smallWave}.all(t.Context(), files)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// someFiles returns files of many forms and orders whose keys overlap. Each row's value is its number.
func someFiles(random *rand.Rand) (files []string, want map[string]string, rows int) {
	want = map[string]string{}
	for range 1 + random.IntN(5) {
		var lines, objects []string
		from, sorted := random.IntN(3000), random.IntN(3) > 0
		for i := range 200 + random.IntN(400) {
			if !sorted {
				i = random.IntN(2000)
			}
			rows++
			key := fmt.Sprintf("%04d", from+i)
			want[key] = fmt.Sprint(rows)
			lines, objects = append(lines, key+","+want[key]), append(objects, fmt.Sprintf(`{"key":%q,"value":%d}`, key, rows))
		}
		sheet := "\ufeffTitle\r\n\r\nkey,value\r\n" + strings.Join(lines, "\r\n") + "\r\n"
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(sheet)
		forms := []string{sheet, wide, strings.Join(objects, "\n") + strings.Repeat("\n", 500), "[" + strings.Join(objects, ",") + "]"}
		files = append(files, forms[random.IntN(len(forms))])
	}
	return files, want, rows
}

// countingStore counts the rows that it is sent.
type countingStore struct {
	slowStore
	sent atomic.Int64
}

func (s *countingStore) put(ctx context.Context, tag string, rows []Row) (client.Timestamp, error) {
	s.sent.Add(int64(len(rows)))
	return s.slowStore.put(ctx, tag, rows)
}

func TestLastRowOfAllFilesWinsAcrossResumes(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	var spared int64
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		files, want, rows := someFiles(random)
		c, store := checkSmall(t, files), &countingStore{slowStore: slowStore{data: map[string]string{}}}
		for _, failAt := range []string{fmt.Sprint(random.IntN(rows)), fmt.Sprint(random.IntN(rows)), ""} {
			l, progress := Loader{store: store, waveBytes: smallWave}, NewProgress(1, "", c)
			if err := errors.Join(progress.Resume(), progress.Begin(7)); err != nil {
				t.Fatal(err)
			}
			store.failAt = failAt
			store.sent.Store(0)
			err := l.LoadFiles(t.Context(), c, progress)
			if progress.Close(); !errors.Is(err, errRefused) {
				if spared += int64(len(want)) - min(store.sent.Load(), int64(len(want))); err != nil || !maps.Equal(store.data, want) || l.Rows.Load() != int64(rows) {
					t.Fatalf("seed %d: %d of %d rows, %v; right: %t", seed, l.Rows.Load(), rows, err, maps.Equal(store.data, want))
				}
				break
			}
			// A crash may cut off the end of the record.
			if info, err := os.Stat(progress.path); err != nil || os.Truncate(progress.path, max(0, info.Size()-random.Int64N(6))) != nil {
				t.Fatal("cutting the record:", err)
			}
		}
	}
	if spared == 0 {
		t.Error("no resumed import left out a row")
	}
}

func TestAPartGivesOnlyWhatWasChecked(t *testing.T) {
	file, want := numbered(1000, func(line int) string { return fmt.Sprintf("%04d", line) })
	for name, now := range map[string]string{
		"cut": file[:len(file)-4], "emptied": "", "grown": file + "{", "edited": strings.Replace(file, ":700}", ":999}", 1), "shifted": " " + file,
	} {
		files, store := []string{file}, &slowStore{data: map[string]string{}}
		c, l := checkSmall(t, files), Loader{store: store, waveBytes: smallWave}
		files[0] = now
		if err := l.LoadFiles(t.Context(), c, &Progress{}); !strings.Contains(fmt.Sprint(err), "has changed") {
			t.Errorf("%s: %v", name, err)
		}
		for key, value := range store.data {
			if want[key] != value {
				t.Errorf("%s: %s was set to %s", name, key, value)
			}
		}
	}
}

func TestAFileAndAPipeGetTagsThatBeginAlike(t *testing.T) {
	file, _ := numbered(1000, func(line int) string { return fmt.Sprint(line % 90) })
	store := &slowStore{data: map[string]string{}}
	piped, whole := Loader{store: store, waveBytes: smallWave}, Loader{store: store, waveBytes: smallWave}
	err := errors.Join(piped.Load(t.Context(), Read(strings.NewReader(file), ReadOptions{})), whole.LoadFiles(t.Context(), checkSmall(t, []string{file}), &Progress{}))
	if err != nil || piped.Tries == "" || piped.Tries != whole.Tries {
		t.Errorf("the tags are %s and %s: %v", piped.Tag, whole.Tag, err)
	}
}

func TestSortedPartsAreWrittenFarApart(t *testing.T) {
	file, _ := numbered(3999, func(line int) string { return fmt.Sprintf("%04d", line) })
	ranges := map[byte]bool{}
	for _, p := range spread(checkSmall(t, []string{file}).parts)[:8] {
		ranges[p.keys.First[0]] = true
	}
	if len(ranges) != 4 {
		t.Errorf("the first parts are in %d ranges of 4", len(ranges))
	}
}

func TestCutsDivideOnlyTheRangesThatTakeMuch(t *testing.T) {
	for name, step := range map[string]int{"sorted": 1, "shuffled": 7919} {
		var all [][]byte
		file, _ := numbered(20_000, func(line int) string {
			all = append(all, fmt.Appendf(nil, "%c%05d", "ab"[line/19_000], line*step%20_000))
			return string(all[line-1])
		})
		slices.SortFunc(all, bytes.Compare)
		c := checkSmall(t, []string{file})
		cuts, err := c.cuts(t.Context(), &slowStore{}, c.bytes/8)
		if err != nil || len(cuts) != 7 {
			t.Fatalf("%s: %q, %v", name, cuts, err)
		}
		for i, cut := range cuts {
			if rank, _ := slices.BinarySearchFunc(all, cut, bytes.Compare); max(rank-2375*(i+1), 2375*(i+1)-rank) > 600 {
				t.Errorf("%s: cut %d follows %d keys", name, i, rank)
			}
		}
	}
}

// The rewind that a failed import prints takes back every tag that begins like its own.
func TestImportsThatShareASmallFirstFileShareNoTag(t *testing.T) {
	const header = "key,value\n"
	one, other := checkSmall(t, []string{header + "a,1\n", header + "b,1\n"}), checkSmall(t, []string{header + "a,1\n", header + "c,1\n"})
	if joined := checkSmall(t, []string{header + "a,1\nb,1\n"}); one.firstWave == other.firstWave || one.firstWave != joined.firstWave {
		t.Errorf("the tags begin with %x and %x, and with %x for the first import's rows in one file", one.firstWave, other.firstWave, joined.firstWave)
	}
}
