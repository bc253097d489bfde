// Package s3test is an S3 server in memory, with as much of the protocol as backups use.
package s3test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"html"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

// Bucket is the handler of a server with one bucket, of any name. It checks no credentials. Its zero value is empty.
type Bucket struct {
	Files objecttest.Memory
	parts objecttest.Memory
}

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	body, err := io.ReadAll(r.Body)
	query, sum := r.URL.Query(), md5.Sum(body)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sum))
	switch claimed := r.Header.Get("Content-MD5"); {
	case err != nil, claimed != "" && claimed != base64.StdEncoding.EncodeToString(sum[:]):
		refuse(w, http.StatusBadRequest, "BadDigest")
	case query.Has("list-type"):
		_, _ = io.WriteString(w, b.list(query.Get("prefix"), query.Get("delimiter") != ""))
	case query.Has("delete"):
		b.delete(w, body)
	case query.Has("uploads"):
		_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		b.parts.Swap(key+"/"+query.Get("partNumber"), body)
	case query.Has("uploadId"):
		b.endUpload(w, key, r.Method == http.MethodPost)
	case r.Method == http.MethodPut:
		b.Files.Swap(key, body)
	case b.Files.Get(key) == nil:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(b.Files.Get(key)))
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	http.Error(w, fmt.Sprintf("<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code), status)
}

func (b *Bucket) list(prefix string, byFolder bool) string {
	var items strings.Builder
	last := ""
	for _, name := range b.Files.Names() {
		rest, wanted := strings.CutPrefix(name, prefix)
		item := fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size></Contents>", html.EscapeString(name), len(b.Files.Get(name)))
		if folder, _, nested := strings.Cut(rest, "/"); nested && byFolder {
			item = fmt.Sprintf("<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>", html.EscapeString(prefix+folder))
		}
		if wanted && item != last {
			last = item
			items.WriteString(item)
		}
	}
	return "<ListBucketResult>" + items.String() + "</ListBucketResult>"
}

func (b *Bucket) delete(w http.ResponseWriter, body []byte) {
	var asked struct {
		Keys []string `xml:"Object>Key"`
	}
	if xml.Unmarshal(body, &asked) != nil {
		refuse(w, http.StatusBadRequest, "MalformedXML")
		return
	}
	for _, key := range asked.Keys {
		b.Files.Swap(key, nil)
	}
	_, _ = io.WriteString(w, "<DeleteResult/>")
}

func (b *Bucket) endUpload(w http.ResponseWriter, key string, keep bool) {
	var whole []byte
	for n := 1; ; n++ {
		part := b.parts.Swap(fmt.Sprintf("%s/%d", key, n), nil)
		if part == nil {
			break
		}
		whole = append(whole, part...)
	}
	if !keep {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	b.Files.Swap(key, whole)
	_, _ = io.WriteString(w, "<CompleteMultipartUploadResult><Bucket>b</Bucket></CompleteMultipartUploadResult>")
}
