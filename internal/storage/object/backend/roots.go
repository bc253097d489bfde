// Package backend implements object.Store on a folder and on S3, and confines a node to the roots that it was started with.
package backend

import (
	"io/fs"
	"net/url"
	"path"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// root is one value of --backup-root.
type root struct {
	// url has no query and no trailing slash.
	url string
	// open returns the store at a relative path, which is "." for the root itself.
	open func(below string) object.Store
}

// Roots returns an opener for the URLs at or below some roots. Its errors, and the opener's, are INVALID.
//
// A request names only a path. Endpoints and credentials come from the node's own configuration, so
// nobody who can send requests can make a node write the data, or send its credentials, anywhere else.
func Roots(urls []string, credentials Credentials) (object.Opener, error) {
	var roots []root
	var names []string
	for _, raw := range urls {
		r, err := parseRoot(raw, credentials)
		if err != nil {
			return nil, err
		}
		roots, names = append(roots, r), append(names, r.url)
	}
	return func(raw string) (object.Store, error) {
		if len(roots) == 0 {
			return nil, invalid("the node was started without --backup-root, so it can use no backups")
		}
		wanted := pb.BackupURL(raw)
		for _, r := range roots {
			if wanted == r.url {
				return r.open("."), nil
			}
			if below, ok := strings.CutPrefix(wanted, r.url+"/"); ok && fs.ValidPath(below) && below != "." && !strings.ContainsAny(below, "?#\x00") {
				return r.open(below), nil
			}
		}
		return nil, invalid("%.200q is not a plain path under the node's --backup-root, which is %s", raw, strings.Join(names, " or "))
	}, nil
}

func parseRoot(raw string, credentials Credentials) (root, error) {
	if dir, ok := strings.CutPrefix(pb.BackupURL(raw), "file://"); ok && path.IsAbs(dir) {
		dir = path.Clean(dir)
		return root{pb.BackupURL(dir), func(below string) object.Store { return folder{root: dir, below: below} }}, nil
	}
	// The text is not repeated, since a mistaken one may hold a secret.
	u, err := url.Parse(raw)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil {
		return root{}, invalid("--backup-root must be a folder's absolute path, or a URL such as s3://bucket/prefix?endpoint=https://host:port")
	}
	return s3Root(u, credentials)
}

func invalid(format string, args ...any) error { return pb.Errorf(pb.Code_INVALID, format, args...) }
