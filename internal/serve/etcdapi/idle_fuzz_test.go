package etcdapi

import (
	"bytes"
	"io"
	"testing"
)

// A parked connection keeps little, and never writes more than it is sent.
func FuzzAwaitCall(f *testing.F) {
	f.Add([]byte(noSettings + ping + "\x00\x00\x01\x01\x04\x00\x00\x00\x01h"))
	f.Fuzz(func(t *testing.T, frames []byte) {
		var out bytes.Buffer
		in := append(make([]byte, clientPrefaceBytes), frames...)
		head, _ := AwaitCall(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(in), &out})
		if len(head) > maxGreeting+frameHeaderBytes || out.Len() > len(noSettings)+len(frames) {
			t.Fatalf("it keeps %d bytes, and wrote %d", len(head), out.Len())
		}
	})
}
