package backend

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/ebbkv/ebb/internal/storage/object"
)

// The environment variables from which a node takes its Credentials.
const (
	AccessKeyVariable = "EBB_S3_ACCESS_KEY_ID"
	SecretKeyVariable = "EBB_S3_SECRET_ACCESS_KEY"
)

// Credentials are the only ones that the S3 client uses. It never searches files or asks a metadata service for others.
type Credentials struct{ AccessKey, SecretKey string }

const (
	// partBytes is the size of the parts in which a large file is uploaded. S3 allows 10,000, of at least 5 MiB.
	partBytes = 8 << 20
	// s3Tries is low because the backup's own retries can also choose another node.
	s3Tries = 3
)

// s3Store is the objects under a prefix of a bucket.
type s3Store struct {
	client         minio.Core
	bucket, prefix string
}

func s3Root(u *url.URL, keys Credentials) (root, error) {
	query := u.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return root{}, invalid("an S3 --backup-root must name its server, as in s3://%s?endpoint=https://host:port", u.Host)
	}
	for name := range query {
		if name != "endpoint" && name != "region" {
			return root{}, invalid("an S3 --backup-root takes the parameters endpoint and region, and not %q", name)
		}
	}
	if keys.AccessKey == "" || keys.SecretKey == "" {
		return root{}, invalid("an S3 --backup-root needs %s and %s in the node's environment", AccessKeyVariable, SecretKeyVariable)
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return root{}, err
	}
	transport.Proxy = nil // the endpoint is the only host that is ever dialled
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(keys.AccessKey, keys.SecretKey, ""), Secure: secure, Transport: only404sOfS3{transport},
		Region: cmp.Or(query.Get("region"), "us-east-1"), MaxRetries: s3Tries,
	})
	if err != nil {
		return root{}, invalid("--backup-root: %v", err)
	}
	client.SetS3EnableDualstack(false)
	prefix := path.Clean("/" + u.Path)
	return root{strings.TrimSuffix("s3://"+u.Host+prefix, "/"), func(below string) object.Store {
		return s3Store{*client, u.Host, path.Join(prefix, below)}
	}}, nil
}

// only404sOfS3 turns a 404 that lacks S3's document into a failure that may pass. A gateway gives one while it has no route
// to the store, and the client library would report it as a missing file or bucket.
type only404sOfS3 struct{ http.RoundTripper }

func (t only404sOfS3) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.RoundTripper.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusNotFound {
		return resp, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err != nil || xml.Unmarshal(body, new(minio.ErrorResponse)) != nil {
		return nil, errors.New("the endpoint gave a 404 that did not come from an S3 server")
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

func (s s3Store) key(name string) (string, error) {
	return path.Join(s.prefix, name)[1:], checkName(name)
}

// classify marks the errors that trying again cannot cure.
func (s s3Store) classify(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case response.Code == minio.NoSuchBucket, response.StatusCode == http.StatusForbidden, response.StatusCode == http.StatusUnauthorized:
		return refusal{fmt.Errorf("bucket %s: %w", s.bucket, err)}
	}
	return err
}

func (s s3Store) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var opts minio.GetObjectOptions
	key, err := s.key(name)
	if err = cmp.Or(err, opts.SetRange(offset, offset+length-1)); err != nil {
		return nil, err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, key, opts)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	} else if err != nil {
		return nil, s.classify(err)
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, max(0, min(info.Size, length))+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, length))
	return data.Bytes(), err
}

func (s s3Store) List(ctx context.Context, dir string) (names []string, _ error) {
	key, err := s.key(dir)
	if err != nil {
		return nil, err
	}
	for o := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: key + "/"}) {
		if o.Err != nil {
			return nil, s.classify(o.Err)
		}
		if o.Key != key+"/" {
			names = append(names, path.Base(o.Key))
		}
	}
	slices.Sort(names)
	return names, ctx.Err() // the listing ends early, and silently, with its context
}

func (s s3Store) Sizes(ctx context.Context, dir string) (map[string]int64, error) {
	key, err := s.key(dir)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for o := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: key + "/", Recursive: true}) {
		if o.Err != nil {
			return nil, s.classify(o.Err)
		}
		sizes[dir+strings.TrimPrefix(o.Key, key)] = o.Size
	}
	return sizes, ctx.Err()
}

func (s s3Store) RemoveAll(ctx context.Context, dir string) error {
	key, err := s.key(dir)
	if err != nil {
		return err
	}
	var failed error
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, func(yield func(minio.ObjectInfo) bool) {
		for o := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: key + "/", Recursive: true}) {
			if failed = cmp.Or(failed, o.Err); failed != nil || !yield(o) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return s.classify(err)
	}
	for r := range results {
		failed = cmp.Or(failed, r.Err)
	}
	return cmp.Or(s.classify(failed), ctx.Err())
}

// s3Writer sends a small file in one request, and a large one as a multipart upload.
type s3Writer struct {
	s3Store
	ctx    context.Context
	name   string
	buffer []byte
	upload string // empty until the first part, and after Commit
	parts  []minio.CompletePart
}

// unsignedPayload saves hashing every byte with SHA-256.
var unsignedPayload = minio.PutObjectOptions{DisableContentSha256: true}

// checksum returns the buffer's Content-MD5, by which the store refuses an upload that was altered on its way.
func (w *s3Writer) checksum() string {
	sum := md5.Sum(w.buffer)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (s s3Store) Create(ctx context.Context, name string) (object.Writer, error) {
	key, err := s.key(name)
	return &s3Writer{s3Store: s, ctx: ctx, name: key}, err
}

func (w *s3Writer) Write(data []byte) error {
	if w.buffer = append(w.buffer, data...); len(w.buffer) < partBytes {
		return nil
	}
	return w.classify(w.sendPart())
}

func (w *s3Writer) sendPart() (err error) {
	if w.upload == "" {
		if w.upload, err = w.client.NewMultipartUpload(w.ctx, w.bucket, w.name, unsignedPayload); err != nil {
			return err
		}
	}
	number := len(w.parts) + 1
	part, err := w.client.PutObjectPart(w.ctx, w.bucket, w.name, w.upload, number, bytes.NewReader(w.buffer), int64(len(w.buffer)),
		minio.PutObjectPartOptions{Md5Base64: w.checksum(), DisableContentSha256: true})
	w.parts, w.buffer = append(w.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag}), w.buffer[:0]
	return err
}

func (w *s3Writer) Commit() (err error) {
	if w.upload == "" {
		_, err = w.client.PutObject(w.ctx, w.bucket, w.name, bytes.NewReader(w.buffer), int64(len(w.buffer)), w.checksum(), "", unsignedPayload)
		return w.classify(err)
	}
	if len(w.buffer) > 0 {
		err = w.sendPart()
	}
	if err == nil {
		_, err = w.client.CompleteMultipartUpload(w.ctx, w.bucket, w.name, w.upload, w.parts, minio.PutObjectOptions{})
	}
	if err == nil {
		w.upload = ""
	}
	return w.classify(err)
}

func (w *s3Writer) Abort() {
	if w.upload != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), abortTimeout)
		defer cancel()
		_ = w.client.AbortMultipartUpload(ctx, w.bucket, w.name, w.upload) // parts that stay take room, and are never read
	}
}
