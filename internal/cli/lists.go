package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// open opens a file that the user named. The name - is standard input.
func (a *app) open(path string) (io.ReadCloser, error) {
	if path == "-" {
		if a.usedStdin {
			return nil, usagef("standard input can be read only once; name a file in place of one -")
		}
		a.usedStdin = true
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

// readText calls read with the text of a file.
func (a *app) readText(path string, read func(*bufio.Reader) error) error {
	f, err := a.open(path)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	in, err := bulk.Decode(f, "")
	if err == nil {
		err = read(in)
	}
	if err != nil {
		return usagef("%s, %w", fileName(path), err)
	}
	return nil
}

// readLines calls each for the lines of a file that are not blank, and names the line in its error.
func (a *app) readLines(path string, each func(line string) error) error {
	return a.readText(path, func(in *bufio.Reader) error { return eachLine(in, each) })
}

func eachLine(in io.Reader, each func(line string) error) (err error) {
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 4*client.MaxTxnBytes)
	for n := 1; lines.Scan(); n++ {
		switch line := lines.Text(); {
		case lines.Err() != nil: // the line stops where reading did
		case !utf8.ValidString(line):
			err = errors.New(`the text is not UTF-8; write other bytes in double quotes, such as "a\xffb"`)
		case strings.ContainsAny(strings.TrimRight(line, "\r"), "\r\x00"):
			err = errors.New("it holds a lone carriage return or a zero byte; save the file as UTF-8, with Unix or Windows line endings")
		case strings.HasPrefix(line, "\ufeff"):
			err = errors.New("it starts with a byte order mark, as where two files were joined; give each file by itself, or remove the mark")
		case strings.TrimSpace(line) != "":
			err = each(line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	return lines.Err()
}

// readKeys reads the keys of an export or a table as import does. In any other file each line has one:
// its first column, or the key of its JSON object. So the output of scan, diff and rewinds --conflicts
// can be read back, with or without --json.
func (a *app) readKeys(paths []string, noVerify bool) (keys [][]byte, err error) {
	listed := func(line string) error {
		if strings.HasPrefix(line, discardedPrefix) {
			return nil
		}
		key, err := parseKeyLine(line)
		if err == nil && len(key) == 0 {
			err = errors.New("there is no key")
		}
		keys = append(keys, key)
		return err
	}
	read := func(in *bufio.Reader) error {
		if table, err := bulk.IsTable(in); err != nil {
			return err
		} else if !table {
			return eachLine(in, listed)
		}
		for row, err := range bulk.Read(in, bulk.ReadOptions{NoVerify: noVerify, KeysOnly: true}) {
			if err != nil {
				return err
			}
			keys = append(keys, row.Key)
		}
		return nil
	}
	for _, path := range paths {
		if err := a.readText(path, read); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func parseKeyLine(line string) ([]byte, error) {
	if !strings.HasPrefix(line, "{") {
		if err := bulk.CheckListed([]byte(line)); err != nil {
			return nil, err
		}
		column, _, _ := strings.Cut(line, "\t")
		return view.Unquote(true, column)
	}
	var row struct {
		Key    string `json:"key"`
		Binary []byte `json:"key_base64"`
	}
	if err := json.Unmarshal([]byte(line), &row, json.MatchCaseInsensitiveNames(true)); err != nil { // encoding/json would mend a lone surrogate
		return nil, errors.New(`this is not a JSON object with a "key"; put a key that starts with { in double quotes`)
	}
	return append(row.Binary, row.Key...), nil
}

// keysAndFile returns the keys that args name, followed by those in files.
func (a *app) keysAndFiles(args, paths []string) ([][]byte, error) {
	keys, err := a.bytesOfAll(args)
	if err != nil {
		return nil, err
	}
	more, err := a.readKeys(paths, false)
	return append(keys, more...), err
}
