package cli

import (
	"bufio"
	"errors"
	"fmt"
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

// readLines calls each for the lines of a file that are not blank, and names the line in its error.
func (a *app) readLines(path string, each func(line string) error) error {
	f, err := a.open(path)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	in, err := bulk.Decode(f, "")
	if err == nil {
		err = eachLine(in, each)
	}
	if err != nil {
		return usagef("%s, %w", fileName(path), err)
	}
	return nil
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
