package backend

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/s3test"
)

func served(t *testing.T, handler http.HandlerFunc) object.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return open("s3://bucket/p?endpoint="+server.URL, "x", Credentials{"id", "secret"})
}

func TestS3InMemory(t *testing.T) { testStore(t, served(t, new(s3test.Bucket).ServeHTTP)) }

func TestAnUploadThatIsAlteredOnItsWayFails(t *testing.T) {
	bucket := new(s3test.Bucket)
	store := served(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			body := must(io.ReadAll(r.Body))
			body[0] ^= 1
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		bucket.ServeHTTP(w, r)
	})
	for _, size := range []int{1, partBytes} {
		if err := object.Put(t.Context(), store, "f", make([]byte, size)); err == nil || len(bucket.Files.Names()) > 0 {
			t.Errorf("an altered upload of %d bytes gave %v, and left %q", size, err, bucket.Files.Names())
		}
	}
}

func TestAGateways404MayPass(t *testing.T) {
	for _, page := range []string{"", "404 page not found", "<html><body>Not Found</body></html>"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			store := served(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, page, http.StatusNotFound) })
			_, reading := store.Read(t.Context(), "f", 0, 1)
			_, listing := store.List(t.Context(), "d")
			for _, err := range []error{reading, listing, object.Put(t.Context(), store, "f", nil)} {
				if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
					t.Errorf("a call gave %v, which would not be tried again", err)
				}
			}
		})
	}
}
