package node

import (
	"errors"
	"io"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// The bytes of a folder that was copied while its node was the whole cluster are those of a cluster of one. But a copy's
// files were created at other times, and no program can set that. So the first node keeps a file that holds its own time of
// creation, and a sole voter whose seal does not match waits until it hears of other nodes, or an operator trusts it.
// The seal is replaced when the cluster grows, so that copying over the files in place breaks it too.
//
// A snapshot of the disk keeps those times, and some file systems have none. The node then has only strangers.go to go by.

const sealFile = "seal"

func (m *member) isSealed() bool { return m.id == firstNode && m.node.cfg.Born != nil }

// sealBroken reports whether the folder is known to be a copy.
func (m *member) sealBroken() bool {
	f, born := m.node.folder, m.node.cfg.Born
	if !m.isSealed() {
		return false
	}
	file, err := f.fs.Open(f.path(sealFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) // an earlier release wrote none
	}
	defer file.Close()
	then, err := io.ReadAll(file)
	now := born(f.path(sealFile))
	return err != nil || now != 0 && string(then) != "0" && string(then) != strconv.FormatInt(now, 10)
}

// keepSealed leaves a copy's seal broken until its replicas have been let back in, so that a restart changes nothing.
func (m *member) keepSealed() {
	for sealed := 0; ; {
		if m.rejoined.Load() {
			m.copied.Store(false)
		}
		// A failure is a full or failing disk, which the store reports. The seal is tried again.
		if nodes := len(m.known.Load().Nodes); nodes != sealed && !m.copied.Load() && m.seal() == nil {
			sealed = nodes
		}
		if m.ctx.Err() != nil {
			return
		}
		sched.Sleep(m.ctx, m.rt, idlePoll)
	}
}

func (m *member) seal() error {
	f := m.node.folder
	next := f.path(sealFile + ".new")
	file, err := f.fs.Create(next, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(strconv.AppendInt(nil, m.node.cfg.Born(next), 10))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(next, f.path(sealFile)); err != nil {
		return err
	}
	return f.syncDir(f.dir)
}
