package cli

import (
	"github.com/ebbkv/ebb/internal/text"
)

// sizeFlag is a flag such as --range-size 512MiB.
type sizeFlag uint64

func (s *sizeFlag) Type() string { return "size" }

func (s *sizeFlag) String() string {
	if *s == 0 {
		return ""
	}
	return text.Bytes(uint64(*s))
}

func (s *sizeFlag) Set(arg string) error {
	n, err := text.ParseBytes(arg)
	*s = sizeFlag(n)
	return err
}
