package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/client"
)

// Progress is a file that lists the parts that an import has written. Its first line is a timestamp from before
// the first write, and each of the others is a part's number. A part is listed after every earlier one with which it shares
// a key. So the file needs no sync: whatever start of it survives, writing the other parts again gives the right rows.
type Progress struct {
	// Before is that timestamp, or 0 if no earlier try has been found.
	Before client.Timestamp

	path    string // empty if there is no such folder
	tag     string // of the rows
	earlier map[int]bool
	// text is the lines that the earlier tries have left.
	text string

	mu   sync.Mutex
	file *os.File // nil once a write has failed
}

// NewProgress returns the empty progress of an import into a cluster, to be kept in the user's cache folder.
func NewProgress(cluster uint64, tag string, c *Contents) *Progress {
	name := xxhash.New()
	_, _ = fmt.Fprintf(name, "%d %q", cluster, tag)
	for _, p := range c.parts {
		_, _ = fmt.Fprint(name, p.sum, p.order)
	}
	p := &Progress{tag: cmp.Or(tag, defaultTag(c.firstWave, c.sum.sum)), earlier: map[int]bool{}}
	if dir, err := os.UserCacheDir(); err == nil {
		p.path = filepath.Join(dir, "ebb", fmt.Sprintf("import-%016x", name.Sum64()))
	}
	return p
}

// Resume takes over what earlier tries have listed, if anything.
func (p *Progress) Resume() error {
	text, err := os.ReadFile(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	whole := 0
	for line := range strings.Lines(string(text)) {
		digits, ended := strings.CutSuffix(line, "\n")
		n, err := strconv.ParseInt(digits, 10, 64)
		if err != nil || !ended {
			break
		}
		if whole += len(line); p.Before == 0 {
			p.Before = client.Timestamp(n)
		} else {
			p.earlier[int(n)] = true
		}
	}
	p.text = string(text[:whole])
	return err
}

// Begin makes the file, with now as Before unless that is set. If it fails, the import can go on but cannot be resumed.
func (p *Progress) Begin(now client.Timestamp) error {
	if p.Before = cmp.Or(p.Before, now); p.path == "" {
		return errors.New("there is no cache folder; set HOME")
	}
	p.Remove()
	err := os.MkdirAll(filepath.Dir(p.path), 0o700)
	if err == nil { // another import of the same rows may still be adding to the old file
		p.file, err = os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	p.write(cmp.Or(p.text, fmt.Sprintln(int64(now))))
	return err
}

func (p *Progress) add(part int) { p.write(fmt.Sprintln(part)) }

func (p *Progress) write(lines string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := p.file.WriteString(lines); err != nil {
		_ = p.file.Close()
		p.file = nil
	}
}

// Close reports whether the file has been kept up.
func (p *Progress) Close() bool { return p.file.Close() == nil }

// Remove deletes the file.
func (p *Progress) Remove() { _ = os.Remove(p.path) }
