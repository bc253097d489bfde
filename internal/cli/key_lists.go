package cli

import (
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// keyList is the keys that one file names.
type keyList struct {
	path string
	keys [][]byte
	// mayBeCells counts those that could also be rows of a table.
	mayBeCells int
}

// readKeys reads a file with import's reader, so the output of scan, diff and rewinds can be read back, and so can a table.
func (a *app) readKeys(path string, opts bulk.ReadOptions) (keyList, error) {
	list := keyList{path: path}
	f, err := a.open(path)
	if err != nil {
		return list, err
	}
	defer func() { _ = f.Close() }()
	opts.KeysOnly, opts.Note = true, func(note string) { a.notef("%s: %s", fileName(path), note) }
	for row, err := range bulk.Read(f, opts) {
		if err != nil {
			return list, usagef("%s, %w", fileName(path), err)
		}
		if list.keys = append(list.keys, row.Key); row.MayBeCells {
			list.mayBeCells++
		}
	}
	return list, nil
}

// keysAndFiles returns the keys that args name, followed by those in files. They need not exist.
func (a *app) keysAndFiles(args, paths []string, opts bulk.ReadOptions) ([][]byte, error) {
	keys, err := a.bytesOfAll(args)
	for i := 0; i < len(paths) && err == nil; i++ {
		var list keyList
		list, err = a.readKeys(paths[i], opts)
		keys = append(keys, list.keys...)
	}
	return keys, err
}

// lookupPatience bounds each request of checkKeys. The past can be read while the present cannot, so the check must not wait.
const lookupPatience = 2 * time.Second

// checkKeys says how many of a list's keys do not exist. Any line is a valid key, so only the cluster can show that a file was
// not what it was taken for. If no key exists, it refuses a file that looks like a table, and any file if some key is needed.
func (a *app) checkKeys(ctx context.Context, list keyList, s *spanFlags) error {
	unknown, err := bulk.UnknownKeys(ctx, a.client, list.keys, lookupPatience)
	table := 2*list.mayBeCells > len(list.keys)
	const advice = "If it is a table, name its column of keys with --key-column, or all its columns with --columns. If these keys are meant, add --no-verify"
	switch name := fileName(list.path); {
	case err != nil && table && s.protects:
		return usagef("%s may be a table, and whether its lines exist as keys could not be checked: %v\n%s", name, err, advice)
	case errors.Is(err, client.ErrDenied): // the command may need another right than to read
	case err != nil:
		a.notef("Not checked: whether the keys in %s exist.", name)
	case len(unknown) == 0:
	case s.restores:
		a.notef("Only the backup can have %s of the %s in %s; the first is %s",
			text.Number(len(unknown)), text.Count(len(list.keys), "key"), name, text.Short(unknown[0], 100))
	case len(unknown) == len(list.keys) && (table || s.protects):
		return usagef("no key in %s exists; the first was read as %s\n%s", name, text.Short(unknown[0], 100), advice)
	default:
		a.notef("WARNING: there is no value and no history for %s of the %s in %s; the first is %s",
			text.Number(len(unknown)), text.Count(len(list.keys), "key"), name, text.Short(unknown[0], 100))
	}
	return nil
}
