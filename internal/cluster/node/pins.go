package node

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Every node holds every pin, so pins are bounded. The pins of scans, those of previews and those that
// people name are counted apart, and each user has a share of each kind that nobody else can use up.
// Rewinds pin for themselves regardless.
const (
	maxPinsOfAKind = 1000
	pinShare       = 20
)

// checkRoomForPin refuses a new pin that is past both the cluster's limit and its owner's share.
func checkRoomForPin(pins []*pb.Pin, pin *pb.Pin) error {
	kind, all, own := keys.PinKind(pin.Name), 0, 0
	for _, p := range pins {
		if p.Name == pin.Name {
			return nil
		}
		if keys.PinKind(p.Name) == kind {
			if all++; p.Owner == pin.Owner {
				own++
			}
		}
	}
	if all >= maxPinsOfAKind && own >= pinShare {
		return pb.Errorf(pb.Code_LIMIT, "the cluster has its limit of %d %s pins, and %d of them are yours; release some", maxPinsOfAKind, kind, own)
	}
	return nil
}

func (m *member) putPin(ctx context.Context, req *pb.Request, put *pb.PutPin) (*pb.Pin, error) {
	pin := &pb.Pin{Name: put.Pin.Name, Spans: put.Pin.Spans, At: put.Pin.At, Owner: cmp.Or(put.Pin.Owner, req.User)}
	if err := cmp.Or(checkPinName(pin.Name), checkRoomForPin(m.known.Load().Policy.Pins, pin)); err != nil {
		return nil, err
	}
	if keys.PinKind(pin.Name) == keys.PreviewPin {
		pin.KeepsFrom = keys.KeptByName(m.known.Load().Policy.Pins, pin) // it stands for those pins once they are released
	}
	ttl := time.Duration(min(put.Ttl, sched.Forever.Microseconds())) * time.Microsecond
	if keys.IsReadersPin(pin.Name) && !keys.PutsReadersPin(put) { // it could be released with no entry in the audit log
		return nil, pb.Errorf(pb.Code_INVALID, "names like %q belong to scans and previews; choose another", pin.Name)
	}
	if err := m.known.Load().Policy.CheckRestored(pin.At); err != nil && keys.PinKind(pin.Name) == keys.NamedPin {
		return nil, err
	}
	// A reader's pin has a name that is used once, and expires, so it needs no receipt.
	if put.NoWait {
		return m.records.PutPin(ctx, pin, ttl, put.Rights, m.neededByRepairs(pin))
	}
	stored, err := m.putLastingPin(ctx, m.records.For(req.Call), pin, ttl, put.Rights)
	return stored, m.publish(ctx, err)
}

// neededByRepairs returns the keys that a person's or a preview's pin holds besides its own: those that every repair leaves.
// A repair reads their history to see that its transactions wrote nowhere else. Its user needs no right over them, and so could not pin them.
func (m *member) neededByRepairs(pin *pb.Pin) []*pb.Span {
	if kind := keys.PinKind(pin.Name); kind != keys.NamedPin && kind != keys.PreviewPin {
		return nil
	}
	return keys.LeftBySettings(m.known.Load().Policy.GetSettings(), false)
}

// putLastingPin also holds what the undos of rewinds from the pin's time on need, if that history is still there.
func (m *member) putLastingPin(ctx context.Context, records *meta.DB, pin *pb.Pin, ttl time.Duration, rights *pb.PinRights) (*pb.Pin, error) {
	needs, err := m.jobs.UndoNeeds(ctx, pin, rights)
	if err != nil {
		return nil, err
	}
	put := func(held *pb.Pin) (*pb.Pin, error) {
		wanted := &pb.Pin{Name: pin.Name, Spans: held.Spans, At: held.At, Owner: pin.Owner, KeepsFrom: cmp.Or(needs.KeepsFrom, pin.KeepsFrom)}
		return records.PutPin(ctx, wanted, ttl, rights, slices.Concat(needs.Outlines, m.neededByRepairs(pin)), needs.Outlines)
	}
	for _, held := range needs.Instead {
		if stored, err := put(held); !meta.LacksHistory(err) {
			return stored, err
		}
	}
	return put(pin)
}

func (m *member) dropPin(ctx context.Context, req *pb.Request, drop *pb.DropPin) error {
	if err := checkPinName(drop.GetName()); err != nil {
		return err
	}
	if drop.GetNoWait() {
		return m.records.DropPin(ctx, drop.Name, drop.Rights)
	}
	return m.publish(ctx, m.records.For(req.Call).DropPin(ctx, drop.GetName(), drop.GetRights()))
}

func checkPinName(name string) error {
	if keys.PinKind(name) == keys.BackupPin {
		return pb.Errorf(pb.Code_INVALID, "pins named %s/… belong to backups; `ebb backup stop` releases one", keys.BackupPin)
	}
	if strings.HasPrefix(name, meta.FeedPinPrefix) {
		return pb.Errorf(pb.Code_INVALID, "pins named %s… belong to named feeds; `ebb feeds remove` releases one", meta.FeedPinPrefix)
	}
	if strings.HasPrefix(name, meta.RewindPinPrefix) {
		return pb.Errorf(pb.Code_INVALID, "pins named %s… belong to rewinds, and end with them; cancel the rewind to release one", meta.RewindPinPrefix)
	}
	return nil
}
