package mvcc

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEditsWaitForCompactionButGetAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := Open(Options{FS: uncompactedFS{vfs.NewMem()}, Dir: "data"})
		f := &fixture{t: t, engine: engine}
		f.must(err)
		// edit adds edits for as long as it may, and returns their bytes.
		edit := func() (bytes int) {
			for bytes < 4*maxEditBytes && !engine.Congested() {
				edits := &Edits{}
				f.must(putVersion(&edits.batch, User, []byte("k"), 1, &Stored{Exists: true, Value: make([]byte, 1000)}))
				f.commit(func(b *Batch) { b.Apply(edits) })
				bytes += edits.batch.Len()
			}
			return bytes
		}
		for at := int64(1); at <= hardSublevels; at++ {
			if edit() < 4*maxEditBytes {
				t.Errorf("edits wait at %d sublevels", at-1)
			}
			f.fill("k", 10, at, 10)
			f.must(engine.FlushSeldom())
			synctest.Wait()
		}
		if saved := edit(); saved > 2*maxEditBytes {
			t.Errorf("%d bytes of edits were added to a deep level 0", saved)
		}
		const users = 100_000
		f.commit(func(b *Batch) { b.Write(User, []byte("k"), 100, Stored{Exists: true, Value: make([]byte, users)}) })
		if share := edit(); share < users/5 || share > users/3 {
			t.Errorf("%d bytes of edits went with %d of users' writes", share, users)
		}
		if engine.SetRoom(0, true); engine.Congested() {
			t.Error("edits wait on a disk that is short of room")
		}
		engine.StopWaiting()
		f.must(engine.Close())
	})
}
