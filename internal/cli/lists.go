package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// open opens a file that the user named. The name - is standard input.
func (a *app) open(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(a.stdin), nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, usagef("%w", err)
	}
	if info, err := f.Stat(); err == nil && info.IsDir() {
		_ = f.Close()
		return nil, usagef("%s is a folder, not a file", path)
	}
	return f, nil
}

func fileName(path string) string {
	if path == "-" {
		return "standard input"
	}
	return path
}

// readLines calls each for the lines of a file that are not blank, and names the line in its error.
// The empty path has no lines.
func (a *app) readLines(path string, each func(line string) error) error {
	if path == "" {
		return nil
	}
	f, err := a.open(path)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	decoded, err := bulk.Decode(f, "")
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(decoded)
	lines.Buffer(nil, 4*client.MaxTxnBytes)
	for n := 1; lines.Scan(); n++ {
		switch line := lines.Text(); {
		case !utf8.ValidString(line):
			err = errors.New(`the text is not UTF-8; write other bytes in double quotes, such as "a\xffb"`)
		case strings.TrimSpace(line) != "":
			err = each(line)
		}
		if err != nil {
			return usagef("%s, line %d: %w", fileName(path), n, err)
		}
	}
	if err := lines.Err(); err != nil {
		return usagef("%s: %w", fileName(path), err)
	}
	return nil
}

// readKeys reads a key from each line: its first column, or the key of its JSON object.
// So the output of scan, diff and rewinds --conflicts can be read back, with or without --json.
func (a *app) readKeys(path string) (keys [][]byte, err error) {
	err = a.readLines(path, func(line string) error {
		if strings.HasPrefix(line, discardedPrefix) {
			return nil
		}
		key, err := parseKeyLine(line)
		if err == nil && len(key) == 0 {
			err = errors.New("there is no key")
		}
		keys = append(keys, key)
		return err
	})
	return keys, err
}

func parseKeyLine(line string) ([]byte, error) {
	if !strings.HasPrefix(line, "{") {
		column, _, _ := strings.Cut(line, "\t")
		return unquoteIf(true, column)
	}
	var row struct {
		Key    string `json:"key"`
		Binary []byte `json:"key_base64"`
	}
	if err := json.Unmarshal([]byte(line), &row); err != nil {
		return nil, errors.New(`this is not a JSON object with a "key"; put a key that starts with { in double quotes`)
	}
	return append(row.Binary, row.Key...), nil
}

// keysAndFile returns the keys that args name, followed by those in a file.
func (a *app) keysAndFile(args []string, path string) ([][]byte, error) {
	keys, err := a.bytesOfAll(args)
	if err != nil {
		return nil, err
	}
	more, err := a.readKeys(path)
	return append(keys, more...), err
}
