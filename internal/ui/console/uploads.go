package console

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/client"
)

// An upload goes at its sender's pace, so it takes none of the turns that pages need.

const (
	// maxUploads bounds the files that a node reads at once. A user may send only one of them.
	maxUploads = 3
	// A sender that takes longer than pieceTime over pieceBytes loses its place.
	pieceBytes = 64 << 10
	pieceTime  = 10 * time.Second
)

// uploads has the user of each file that is being read.
type uploads struct {
	mu    sync.Mutex
	users []string
}

func (u *uploads) begin(user string) (end func(), err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.users) >= maxUploads || user != "" && slices.Contains(u.users, user) {
		return nil, &client.Error{Kind: client.ErrOverloaded, Message: "this node is reading too many files, or another of yours; try again, or use another node"}
	}
	u.users = append(u.users, user)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		i := slices.Index(u.users, user)
		u.users = slices.Delete(u.users, i, i+1)
	}, nil
}

// steadyBody is a request's body that fails if it stalls.
type steadyBody struct {
	io.ReadCloser
	control *http.ResponseController
	// left is what remains of the present piece.
	left int
}

func (b *steadyBody) Read(p []byte) (int, error) {
	if b.left <= 0 {
		b.left = pieceBytes
		_ = b.control.SetReadDeadline(time.Now().Add(pieceTime)) // if the connection has closed, Read says so
	}
	n, err := b.ReadCloser.Read(p)
	b.left -= n
	return n, err
}
