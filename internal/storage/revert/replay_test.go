package revert

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The rule sees only the values that were written. The reference here knows what each transaction meant to do, and
// replays the meaning of those that still count. It shares no code with the rule.

// state has a document's fields by name, and a bare number under "". A key that is absent has no entry.
type state map[string]map[string]int

var (
	documentKeys = []string{"d", "e"}
	// Writers add to sum, and read and put balance.
	allKeys    = []string{"d", "e", "sum", "balance"}
	randomRule = Rule{Additive: []string{"owed", WholeValue}}
)

type intent struct {
	verb, key, field string
	n                int
}

func (i intent) apply(s state) {
	fields := maps.Clone(s[i.key])
	switch {
	case i.verb == "create":
		fields = map[string]int{"f": i.n, "owed": i.n}
	case i.verb == "delete":
		fields = nil
	case i.verb == "add" || i.verb == "move":
		fields = map[string]int{"": fields[""] + i.n}
	case fields == nil:
	case i.verb == "set":
		fields[i.field] = i.n
	case i.verb == "unset":
		delete(fields, i.field)
	case i.verb == "charge":
		fields["owed"] += i.n
	}
	if s[i.key] = fields; fields == nil {
		delete(s, i.key)
	}
}

type logged struct {
	tag     string
	writes  map[string]Write
	intents []intent
	// cancels are what a fix took out.
	cancels []*logged
	off     bool
}

type world struct {
	*testing.T
	rng   *rand.Rand
	log   []*logged
	story []string
}

// encode spells a value as one of several services would.
func (w *world) encode(fields map[string]int) []byte {
	if n, bare := fields[""]; bare {
		return strconv.AppendInt(nil, int64(n), 10)
	}
	var parts []string
	space := []string{"", " "}[w.rng.IntN(2)]
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		parts = append(parts, fmt.Sprintf(`"%s":%s%d`, name, space, fields[name]))
	}
	w.rng.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	return []byte("{" + strings.Join(parts, ","+space) + "}")
}

func (w *world) stored() state {
	s := state{}
	for _, t := range w.log {
		for key, write := range t.writes {
			var fields map[string]int
			switch n, err := strconv.Atoi(string(write.Value)); {
			case t.off:
			case write.Kind == chain.Absent:
				delete(s, key)
			case write.Kind == chain.Add:
				s[key] = map[string]int{"": s[key][""] + int(write.Amount)}
			case err == nil:
				s[key] = map[string]int{"": n}
			case json.Unmarshal(write.Value, &fields) == nil:
				s[key] = fields
			default:
				w.Fatalf("%s is stored after %q", write.Value, w.story)
			}
		}
	}
	return s
}

func (w *world) draw(key string, fields map[string]int) intent {
	i := intent{key: key, field: []string{"f", "g"}[w.rng.IntN(2)], n: 1 + w.rng.IntN(3)}
	present, has := fields[i.field]
	switch roll := w.rng.IntN(20); {
	case key == "sum":
		i.verb = "add"
	case roll == 0 && fields != nil:
		i.verb = "delete"
	case key == "balance":
		i.verb = "move"
	case fields == nil:
		i.verb = "create"
	case roll < 6:
		i.verb = "charge"
	case roll < 9 && has:
		i.verb = "unset"
	case present != i.n:
		i.verb = "set"
	default:
		i.verb = "save"
	}
	return i
}

func (w *world) write(tag string) {
	s, t := w.stored(), &logged{tag: tag, writes: map[string]Write{}}
	for _, k := range w.rng.Perm(len(allKeys))[:1+w.rng.IntN(3)] {
		i := w.draw(allKeys[k], s[allKeys[k]])
		i.apply(s)
		switch t.intents = append(t.intents, i); {
		case i.verb == "add":
			t.writes[i.key] = Write{Kind: chain.Add, Amount: int64(i.n)}
		case s[i.key] == nil:
			t.writes[i.key] = Write{Kind: chain.Absent}
		default:
			t.writes[i.key] = Write{Kind: chain.Text, Value: w.encode(s[i.key])}
		}
	}
	w.log, w.story = append(w.log, t), append(w.story, fmt.Sprint(tag, t.intents))
}

func (w *world) history(key, tag string) (writes []Write) {
	for id, t := range w.log {
		if write, wrote := t.writes[key]; wrote && !t.off {
			write.Txn, write.Chosen, write.Fix = uint64(id), t.tag == tag, t.tag == "fix"
			writes = append(writes, write)
		}
	}
	return writes
}

// fix commits most of the groups of a revert, since any of them may be left out. It returns how many transactions went.
func (w *world) fix(k *Key, tag string) (reverted int) {
	var g Graph
	for _, key := range allKeys {
		k.Judge(&randomRule, nil, false, w.history(key, tag))
		g.AddKey(k.Claims(nil), k.TxnLinks(nil))
	}
	g.Solve()
	groups := map[uint64]*logged{}
	for _, key := range allKeys {
		writes := w.history(key, tag)
		k.Judge(&randomRule, nil, false, writes)
		result, err := k.Revert(func(i int) bool { return g.Stays(writes[i].Txn) })
		for _, write := range writes {
			if err != nil || write.Verdict == Free && write.Goes == g.Stays(write.Txn) {
				w.Fatalf("%s and the graph disagree (%v) after %q", key, err, w.story)
			} else if !write.Goes {
				continue
			}
			id := g.Group(write.Txn)
			if groups[id] == nil {
				groups[id] = &logged{tag: "fix", writes: map[string]Write{}}
			}
			group := groups[id]
			if !slices.Contains(group.cancels, w.log[write.Txn]) {
				group.cancels = append(group.cancels, w.log[write.Txn])
			}
			switch {
			case !result.Put:
				group.writes[key] = Write{Kind: chain.Add, Amount: group.writes[key].Amount - write.Amount}
			case result.Exists:
				group.writes[key] = Write{Kind: chain.Text, Value: bytes.Clone(result.Value)}
			default:
				group.writes[key] = Write{Kind: chain.Absent}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		if w.rng.IntN(5) > 0 {
			w.log, reverted = append(w.log, groups[id]), reverted+len(groups[id].cancels)
			w.story = append(w.story, fmt.Sprint("fix ", tag, " group ", id))
		}
	}
	return reverted
}

// rewind switches a tag's transactions off, but for those beneath a put that stays.
func (w *world) rewind(tag string) {
	covered := map[string]bool{}
	for _, t := range slices.Backward(w.log) {
		held := slices.ContainsFunc(allKeys, func(key string) bool { _, wrote := t.writes[key]; return wrote && covered[key] })
		if t.off = t.off || t.tag == tag && !held; !t.off {
			for key, write := range t.writes {
				covered[key] = covered[key] || write.Kind != chain.Add
			}
		}
	}
	w.story = append(w.story, "rewind "+tag)
}

func (w *world) check() {
	cancelled := map[*logged]bool{}
	for _, t := range slices.Backward(w.log) {
		for _, other := range t.cancels {
			cancelled[other] = cancelled[other] || !t.off && !cancelled[t]
		}
	}
	want, got := state{}, w.stored()
	for _, t := range w.log {
		for _, i := range t.intents {
			if !t.off && !cancelled[t] {
				i.apply(want)
			}
		}
	}
	// Reversing every add leaves 0.
	for _, key := range allKeys {
		if got[key][""] != want[key][""] || slices.Contains(documentKeys, key) && fmt.Sprint(got[key]) != fmt.Sprint(want[key]) {
			w.Fatalf("holds %v, want %v, after\n%s", got, want, strings.Join(w.story, "\n"))
		}
	}
}

func TestRevertsEqualTheReplayOfWhatStays(t *testing.T) {
	var k Key
	reverted := 0
	const histories = 5_000
	for seed := range uint64(histories) {
		w := &world{T: t, rng: rand.New(rand.NewPCG(seed, 0))}
		for range 3 + 20*seed/histories {
			switch roll, tag := w.rng.IntN(10), w.rng.IntN(4); {
			case roll < 7:
				w.write([]string{"bad", "worse", "good", "bad"}[tag])
			case roll < 9:
				reverted += w.fix(&k, []string{"bad", "worse", "fix", "bad"}[tag])
			default:
				w.rewind([]string{"bad", "worse", "fix", "bad"}[tag])
			}
			w.check()
		}
	}
	if reverted < histories/2 {
		t.Errorf("only %d transactions were reverted", reverted)
	}
}
