package keys

import (
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// consolePinPrefix starts the name of the pin that the console takes for a preview. It is added and logged as a person's is.
const consolePinPrefix = PreviewPin + "/console-"

// madeUp reports whether a name is a prefix and 16 hexadecimal digits.
func madeUp(name, prefix string) bool {
	digits, found := strings.CutPrefix(name, prefix)
	return found && len(digits) == 16 && strings.TrimLeft(digits, "0123456789abcdef") == ""
}

// IsReadersPin reports whether a name is of the form that scans and previews give the pins that they take for themselves.
func IsReadersPin(name string) bool {
	return madeUp(name, ScanPin+"/") || madeUp(name, PreviewPin+"/")
}

// PutsReadersPin reports whether a request is one that a scan or a preview sends. No other may use a reader's name.
func PutsReadersPin(put *pb.PutPin) bool {
	return put.GetNoWait() && IsReadersPin(put.GetPin().GetName()) && put.Ttl > 0 && put.Ttl <= (24*time.Hour).Microseconds()
}
