package store

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// linksAfter gives node i+2 the tests in histories[i]: p passes, f loses the padded message, b has it refused
// by a busy node, and s is silence.
func linksAfter(histories ...string) links {
	padded := map[rune]*pb.Response{
		'p': {Clock: 1}, 'f': pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "no answer")), 'b': pb.Failure(pb.Errorf(pb.Code_OVERLOADED, "busy")),
	}
	ls := links{}
	for i, history := range histories {
		var l link
		for _, outcome := range history {
			l = l.after(linkTest{empty: &pb.Response{}, padded: padded[outcome]})
		}
		ls[uint32(i+2)] = l
	}
	return ls
}

func TestWhenANodeIsChoked(t *testing.T) {
	for name, c := range map[string]struct {
		histories []string
		choked    bool
	}{
		"both links narrow":          {[]string{"ffff", "ffff"}, true},
		"most links narrow":          {[]string{"ffff", "ffff", "ffff", "p"}, true},
		"stalled by other traffic":   {[]string{"fsfssfsf", "ffff"}, true},
		"too soon to tell":           {[]string{"fff", "ffff"}, false},
		"one bad neighbour":          {[]string{"ffff", "p"}, false},
		"its only neighbour":         {[]string{"ffff"}, false},
		"a bad and a dead neighbour": {[]string{"ffff", "sss"}, false},
		"half of the neighbours bad": {[]string{"ffff", "ffff", "p", "sss"}, false},
		"loss, and one that passes":  {[]string{"fffpfff", "fffpfff"}, false},
		"busy neighbours":            {[]string{"bbbbbb", "bbbbbb"}, false},
		"cut off":                    {[]string{"ssssss", "ssssss"}, false},
		"mended":                     {[]string{"ffffffp", "ffffff"}, false},
		"a bad neighbour has died":   {[]string{"ffffsss", "ffff"}, false},
	} {
		if got := linksAfter(c.histories...).mostFailed(narrowAfter); got != c.choked {
			t.Errorf("%s: choked is %t", name, got)
		}
	}
}

func TestWhichRangesNeedAChokedNode(t *testing.T) {
	const self, sound, suspect, alsoSuspect, dead, alsoDead, unaware = 1, 2, 3, 4, 5, 6, 7
	failing := func(word *pb.Control_TestLink) link { return link{failures: narrowAfter, passed: 7, word: word} }
	ls := links{
		sound: failing(&pb.Control_TestLink{Passed: 8}), unaware: failing(&pb.Control_TestLink{Passed: 7}),
		suspect: failing(&pb.Control_TestLink{Passed: 8, Suspect: true}), alsoSuspect: failing(&pb.Control_TestLink{Passed: 7, Suspect: true}),
	}
	for name, c := range map[string]struct {
		voters  []uint32
		learner uint32
		needed  bool
	}{
		"a sound voter":          {[]uint32{self, suspect, sound}, 0, false},
		"all suspect":            {[]uint32{self, suspect, alsoSuspect}, 0, true},
		"all that live, suspect": {[]uint32{self, suspect, dead}, 0, true},
		"only a sound learner":   {[]uint32{self, suspect, alsoSuspect}, sound, true},
		"one yet to notice":      {[]uint32{self, suspect, unaware}, 0, true},
		"lost anyway":            {[]uint32{self, dead, alsoDead}, 0, false},
		"the only voter":         {[]uint32{self}, 0, true},
		"no vote":                {[]uint32{suspect, alsoSuspect}, self, false},
	} {
		rg := &pb.Range{}
		for _, node := range c.voters {
			rg.Members = append(rg.Members, &pb.Member{Node: node})
		}
		if c.learner != 0 {
			rg.Members = append(rg.Members, &pb.Member{Node: c.learner, Learner: true})
		}
		if got := ls.needs(rg, self); got != c.needed {
			t.Errorf("%s: needed is %t", name, got)
		}
	}
}
