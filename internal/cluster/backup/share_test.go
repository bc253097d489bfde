package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/backend"
)

// watched is a real folder that calls step before each call.
type watched struct {
	object.Store
	step func()
}

func (w watched) Requiring(marks ...string) object.Store {
	return watched{object.Requiring(w.Store, marks...), w.step}
}

func (w watched) Create(ctx context.Context, name string) (object.Writer, error) {
	w.step()
	return w.Store.Create(ctx, name)
}

func (w watched) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	w.step()
	return w.Store.Read(ctx, name, offset, length)
}

func (w watched) List(ctx context.Context, folder string) ([]string, error) {
	w.step()
	return w.Store.List(ctx, folder)
}

func (w watched) RemoveAll(ctx context.Context, folder string) error {
	w.step()
	return w.Store.RemoveAll(ctx, folder)
}

// throughEveryAbsence repeats some work on a share with twoChains and an erasure. The share is away for each stretch of
// the work's calls in turn. It must lose no file, and its mount point must get none.
func throughEveryAbsence(t *testing.T, work func(Destination) (wrong error)) {
	root, files := t.TempDir(), fstest.MapFS{}
	share, bare, url := filepath.Join(root, "share"), filepath.Join(root, "bare"), filepath.Join(root, "b")
	d, memory := twoChains(t)
	err := d.tellOfErasures(t.Context(), 7, []*pb.Erasure{{}})
	for _, name := range memory.Names() {
		files[name] = &fstest.MapFile{Data: memory.Swap(name, nil)}
	}
	open, openErr := backend.Roots([]string{root}, backend.Credentials{})
	if err := errors.Join(err, openErr, os.CopyFS(share, files), os.Mkdir(bare, 0o700), os.Symlink("share", url)); err != nil {
		t.Fatal(err)
	}
	var calls, goes, returns int
	d, err = Open(sched.Real, func(url string) (object.Store, error) {
		store, err := open(url)
		return watched{store, func() {
			target := "share"
			if calls++; goes <= calls && calls < returns {
				target = "bare"
			}
			if err := errors.Join(os.Remove(url), os.Symlink(target, url)); err != nil {
				t.Fatal(err)
			}
		}}, err
	}, url)
	if err = errors.Join(err, work(d)); err != nil {
		t.Fatal(err)
	}
	last := calls
	for goes = 1; goes <= last; goes++ {
		for returns = goes + 1; returns <= last+1; returns++ {
			calls = 0
			wrong := work(d)
			for name := range files {
				_, err := fs.Stat(os.DirFS(share), name)
				wrong = errors.Join(wrong, err)
			}
			if strays, _ := os.ReadDir(bare); wrong != nil || len(strays) > 0 {
				t.Fatalf("away from call %d until call %d: the mount point has %v, and: %v", goes, returns, strays, wrong)
			}
		}
	}
}

func TestASweepDeletesNoBackupOfAShareThatWasAway(t *testing.T) {
	throughEveryAbsence(t, func(d Destination) error {
		_ = d.sweep(t.Context(), 7, 1, 1000) // which may fail
		return nil
	})
}

func TestARestoreMissesNoErasureOfAShareThatWasAway(t *testing.T) {
	throughEveryAbsence(t, func(d Destination) error {
		switch p, err := d.Plan(t.Context(), 0, false); {
		case isAway(err), pb.Is(err, pb.Code_NOT_FOUND):
			return nil
		case err == nil && (len(p.Inheritance.Erasures) != 1 || p.Source.At != 400 || p.UsersAt != 401):
			return fmt.Errorf("the plan has %d erasures, the data of %d and the users of %d", len(p.Inheritance.Erasures), p.Source.At, p.UsersAt)
		default:
			return err
		}
	})
}

func TestNothingIsWrittenWhereAShareShouldBe(t *testing.T) {
	throughEveryAbsence(t, func(d Destination) error {
		found, err := d.claim(t.Context(), 7, true, noProbe)
		if err == nil {
			err = d.writeSealed(t.Context(), catalogFile, found)
		}
		if isAway(err) || errors.Is(err, errVanished) {
			return nil
		}
		return err
	})
}
