package bulk

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// piped returns the keys and values that would be written of a pipe, in waves of a few rows.
func piped(text string) (rows []string, _ error) {
	for row, err := range readPipe(strings.NewReader(text), ReadOptions{Unique: true}, 500) {
		if err != nil {
			return rows, err
		}
		rows = append(rows, string(row.Key), string(row.Value))
	}
	return rows, nil
}

func TestPipeYieldsNoRepeatedKey(t *testing.T) {
	defer func(keys, bucket, chunk int) { recentKeys, bucketBytes, chunkBytes = keys, bucket, chunk }(recentKeys, bucketBytes, chunkBytes)
	recentKeys, bucketBytes, chunkBytes = 7, 2*spilledBytes, 100
	var lines, want []string
	for i := range 300 {
		value := strings.Repeat("v", i%3)
		lines, want = append(lines, fmt.Sprintf("k%d,%s\n", i, value)), append(want, fmt.Sprint("k", i), value)
	}
	table := func(lines []string) string { return "key,value\n" + strings.Join(lines, "") }
	if got, err := piped(table(lines)); err != nil || !slices.Equal(got, want) {
		t.Errorf("unique keys give %q, %v", got, err)
	}
	for at := 50; at <= len(lines); at += 25 {
		got, err := piped(table(slices.Insert(slices.Clone(lines), at, "k3,again\n")))
		if !strings.HasPrefix(fmt.Sprint(err), fmt.Sprintf("line %d: ", at+2)) || len(got) < at/2 || len(got) > 2*at || !slices.Equal(got, want[:len(got)]) {
			t.Errorf("a repeat after %d rows gives %d rows, and %v", at, len(got)/2, err)
		}
	}
}

func TestOnlyAnUnsortedPipeNeedsRoomForItsRows(t *testing.T) {
	t.Setenv("TMPDIR", "/nonexistent")
	for layout, fits := range map[string]bool{"k%03d,v\n": true, "k%d,v\n": false} {
		text := "key,value\n"
		for i := range 300 {
			text += fmt.Sprintf(layout, i)
		}
		if got, err := piped(text); fits && (err != nil || len(got) != 600) || !fits && !strings.Contains(fmt.Sprint(err), "set TMPDIR") {
			t.Errorf("keys like %q give %d rows, and %v", layout, len(got)/2, err)
		}
	}
}

// What is left is byte for byte what its program would write for a shorter table.
func TestTableThatIsCutBetweenRowsIsNotNoticed(t *testing.T) {
	const whole = "key,value\na,1\nb,2\n"
	var verdict error
	if got, err := read(strings.TrimSuffix(whole, "b,2\n"), ReadOptions{}); err == nil {
		verdict = fmt.Errorf("%d of 2 rows were read", len(got)/2)
	}
	knownbug.Shows(t, "1 of 2 rows", verdict)
}
