package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
)

func TestOnlyWritesNoticesWhateverElseAReadNeeds(t *testing.T) {
	t.Parallel()
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	b, v := e.NewBatch(), Stored{Exists: true, Count: 1}
	for name, change := range map[string]func(){
		"a span delete": func() { b.NoteSpanDelete(2, keys.All(), 5, v) },
		"a removal":     func() { b.Clear(2, Meta, keys.All()) },
		"a settled version": func() {
			var edits Edits
			b.check(putVersion(&edits.batch, User, []byte("k"), 7, &v))
			b.Apply(&edits)
		},
	} {
		b.Write(User, []byte("a"), 1, v)
		if b.SetRecord(2, "l", nil); !b.OnlyWrites() {
			t.Error("a write and a lock count as more than writes")
		}
		change()
		for range 3 {
			if b.Write(User, []byte("b"), 2, v); b.OnlyWrites() {
				t.Errorf("%s is overlooked", name)
			}
		}
		if err := b.Commit(); err != nil {
			t.Fatal(err)
		}
	}
}
