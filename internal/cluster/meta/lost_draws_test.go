package meta_test

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func TestRecoveryTakesBackADeclarationThatOnlyARangeKept(t *testing.T) {
	db, logged := metatest.New(t), &pb.CounterRules{Revision: 7, Prefixes: [][]byte{[]byte("n/")}}
	_, err := db.RecoverCounters(t.Context(), nil, logged, nil)
	must(t, err)
	if s := snapshot(t, db).Policy.Settings; !keys.CountersOf(s).Has([]byte("n/a")) || s.NoCounters || len(s.LostDraws) > 0 {
		t.Errorf("the settings are %v", s)
	}
}

func TestAdvanceThatARecoveryHasOvertakenReleasesNothing(t *testing.T) {
	db, ctx, all := metatest.New(t), t.Context(), []*pb.Span{keys.All()}
	first, err := db.RecoverCounters(ctx, all, &pb.CounterRules{Revision: 7, Prefixes: [][]byte{[]byte("n/")}}, nil)
	must(t, err)
	second, err := db.RecoverCounters(ctx, all, nil, nil)
	must(t, err)
	err = db.Configure(ctx, &pb.Configure{Advanced: &pb.Advanced{By: 10, Revision: first.CountersRevision}})
	if held := keys.HeldCounters(snapshot(t, db).Policy.Settings); !pb.Is(err, pb.Code_CONFLICT) || len(held) != 1 {
		t.Errorf("it ended in %v, and these are held: %q", err, held)
	}
	must(t, db.Configure(ctx, &pb.Configure{Advanced: &pb.Advanced{By: 10, Revision: second.CountersRevision}}))
	if lost := snapshot(t, db).Policy.Settings.LostDraws; len(lost) != 1 || lost[0].Held || lost[0].Floor != 10 {
		t.Errorf("the lost draws are %v", lost)
	}
}

func TestNoCounterIsHeldBesideABuildThatCannotHoldIt(t *testing.T) {
	db, tooOld := metatest.New(t), errors.New("a node is too old")
	logged := &pb.CounterRules{Revision: 7, Prefixes: [][]byte{[]byte("n/")}}
	_, err := db.RecoverCounters(t.Context(), []*pb.Span{keys.Prefix([]byte("other/"))}, logged, tooOld)
	must(t, err)
	_, err = db.RecoverCounters(t.Context(), []*pb.Span{keys.All()}, nil, tooOld)
	if s := snapshot(t, db).Policy.Settings; !errors.Is(err, tooOld) || len(s.LostDraws) > 0 {
		t.Errorf("it ended in %v, with the settings %v", err, s)
	}
}
