package keys

import (
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The kinds of pin. Scans, previews, rewinds, named feeds and backups take their own, whose names start with the kind and a slash.
const (
	ScanPin    = "scan"
	PreviewPin = "preview"
	RewindPin  = "rewind"
	FeedPin    = "change-feed"
	BackupPin  = "backup-job"
	NamedPin   = "named"
)

// PinKind returns the kind of the pin with some name. A person's may start like a scan's or a preview's, so those go by their whole form.
func PinKind(name string) string {
	kind, _, found := strings.Cut(name, "/")
	if found && (kind == RewindPin || kind == FeedPin || kind == BackupPin || IsReadersPin(name) || madeUp(name, consolePinPrefix)) {
		return kind
	}
	return NamedPin
}

// IsBackupPin reports whether a pin is a backup's.
func IsBackupPin(pin *pb.Pin) bool { return PinKind(pin.Name) == BackupPin }

// PinnedByName returns the keys that people's pins keep readable at a timestamp. The other kinds may let go at any moment.
func PinnedByName(pins []*pb.Pin, at int64) []*pb.Span { return Pinned(pins, at, NamedPin) }

// Pinned returns the keys that pins of some kinds keep readable at a timestamp.
func Pinned(pins []*pb.Pin, at int64, kinds ...string) []*pb.Span {
	var spans []*pb.Span
	for _, pin := range pins {
		if pin.At <= at && slices.Contains(kinds, PinKind(pin.Name)) {
			spans = append(spans, pin.Spans...)
		}
	}
	return Normalize(spans)
}

// KeptByName returns the earliest KeptFrom of a pin and of the people's pins that hold some of its keys at its time.
func KeptByName(pins []*pb.Pin, of *pb.Pin) int64 {
	from := KeptFrom(of)
	for _, pin := range pins {
		if pin.At <= of.At && KeptFrom(pin) < from && PinKind(pin.Name) == NamedPin && Meet(pin.Spans, of.Spans) {
			from = KeptFrom(pin)
		}
	}
	return from
}

// PinnedFor is PinnedByName for a rewind that switches some spans and leaves others. A job or a preview that could not pin its
// left keys took its pin under people's, and that pin stands for them once they are released.
func PinnedFor(pins []*pb.Pin, switched, leave []*pb.Span, to int64) []*pb.Span {
	held := PinnedByName(pins, to)
	for _, pin := range pins {
		kind := PinKind(pin.Name)
		if (kind == RewindPin || kind == PreviewPin) && pin.At == to && len(Subtract(leave, pin.Spans)) > 0 && len(Subtract(switched, pin.Spans)) == 0 {
			held = Normalize(slices.Concat(held, pin.Spans))
		}
	}
	return held
}
