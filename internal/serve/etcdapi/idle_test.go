package etcdapi

import (
	"io"
	"strings"
	"testing"
)

func TestAnIdleClientIsAnsweredAndItsGreetingKept(t *testing.T) {
	const call, huge = "\x00\x00\x01\x01\x04\x00\x00\x00\x01", "\xff\xff\xff\x04\x00\x00\x00\x00\x00"
	greeting := strings.Repeat("p", clientPrefaceBytes) + noSettings
	for _, last := range []string{call, huge, ""} {
		var out strings.Builder
		head, err := AwaitCall(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(greeting + ping + last), &out})
		if out.String() != noSettings+pingAck || (err != nil) != (last == "") || err == nil && string(head) != greeting+last {
			t.Errorf("%q: wrote %q, kept %q, %v", last, out.String(), head, err)
		}
	}
}
