package sim

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A restore with an end to the damage keeps a key unless the same writes are in force as were then. It works that out
// backwards from the newest version. The check replays the key's history forwards.

// switches is what a feed does not say: the writes that each rewind switched, and the span deletes that found no key.
type switches struct {
	writes map[versionID][]int64
	spans  []*pb.DeletedSpan
}

type versionID struct {
	key string
	at  client.Timestamp
}

// readSwitches lists them as a backup does.
func (r *restorers) readSwitches() {
	router := route.New(route.Config{Runtime: r.admin.process, Network: r.admin, Seeds: endpointsIn(r.cluster), Timeout: r.admin.timeout})
	at, query := int64(r.mustScan(client.AsOfNow).at), &pb.VersionsQuery{From: int64(r.times[0]), Copy: true}
	r.eventually("what the rewinds switched", func() error {
		r.switches = switches{writes: map[versionID][]int64{}}
		for page, err := range router.Versions(context.Background(), keySet(tenantKeys), at, query, route.ReadOptions{Pinned: true}) {
			if err != nil {
				return err
			}
			for _, v := range page.GetKeyVersions().GetVersions() {
				r.switches.writes[versionID{string(v.Key), client.Timestamp(v.At)}] = chain.AppendFlippedTimes(nil, v.Switched)
			}
			r.switches.spans = append(r.switches.spans, page.GetKeyVersions().GetDeletedSpans()...)
		}
		return nil
	})
}

// inForce is a key's state.
type inForce struct {
	writes map[client.Timestamp]bool
	// crossed says that it came about by way of a plain rewind to before the end of the damage, or of the undo of one from then.
	crossed bool
	// mimicked says that it came by way of a rewind that passes for the undo of a plain one, since it put the value back, though not the writes.
	mimicked bool
}

// stateAt replays a key's history. What each rewind is said to have switched must give the value that it left.
func (r *restorers) stateAt(key string, at, until client.Timestamp) inForce {
	history := r.history[key]
	states := []inForce{{writes: map[client.Timestamp]bool{}}} // before each version, and after the last
	after := func(t client.Timestamp) inForce {
		n, _ := slices.BinarySearchFunc(history, t+1, func(v client.Version, t client.Timestamp) int { return int(v.At - t) })
		return states[n]
	}
	for i, v := range history {
		job, toggled, next := r.jobs[v.Tag], r.switches.writes[versionID{key, v.At}], states[i]
		if !isRewind(v) {
			toggled = []int64{int64(v.At)}
		} else if isPlain(job) {
			next = after(job.To)
		}
		next.writes = maps.Clone(next.writes)
		for _, t := range toggled {
			if next.writes[client.Timestamp(t)] {
				delete(next.writes, client.Timestamp(t))
			} else {
				next.writes[client.Timestamp(t)] = true
			}
		}
		if isRewind(v) {
			next.crossed = next.crossed || v.At > until && job.To < until && (isPlain(job) || isPlain(r.jobs[pb.RewindTag(job.Undoes)]))
			if i > 0 && len(toggled) > 0 && isPlain(r.jobs[history[i-1].Tag]) && string(v.Value) == r.valueAt(key, history[i-1].At-1) {
				next.mimicked = next.mimicked || v.At > until && !maps.Equal(next.writes, states[i-1].writes)
			}
			if value := r.valueOf(key, next); value != string(v.Value) {
				r.fail(liveRestoreRule, "%s switched %v of %s, which gives %q; its history is %v", v.Tag, toggled, key, value, history)
			}
		}
		states = append(states, next)
	}
	return after(at)
}

func isRewind(v client.Version) bool { return strings.HasPrefix(v.Tag, "rewind:") }

func isPlain(job client.Rewind) bool {
	return job.ID != 0 && job.Fix == nil && job.Undoes == 0 && job.Filter.Empty()
}

func (r *restorers) valueOf(key string, state inForce) string {
	value := r.seen[0].rows[key]
	for _, v := range r.history[key] {
		switch n, _ := strconv.ParseInt(value, 10, 64); {
		case !state.writes[v.At] || v.At <= r.seen[0].at:
		case v.Added:
			value = strconv.FormatInt(n+v.Amount, 10)
		default:
			value = string(v.Value)
		}
	}
	return value
}

// keeps reports whether a restore that commits at a timestamp must keep a key, and whether it may.
// The two differ only if the key has its value of then, no later write is in force, and a restore does not look far enough to know the rest.
func (r *restorers) keeps(key string, until, at client.Timestamp) (must, may bool) {
	later := slices.DeleteFunc(slices.Clone(r.history[key]), func(v client.Version) bool { return v.At <= until || v.At >= at })
	now := r.stateAt(key, at-1, until)
	must = !maps.Equal(now.writes, r.stateAt(key, until, until).writes)
	if now.mimicked {
		must = r.valueAt(key, at-1) != r.valueAt(key, until) || slices.ContainsFunc(later, func(v client.Version) bool { return now.writes[v.At] })
	}
	if n := len(later); n > 0 && isPlain(r.jobs[later[n-1].Tag]) {
		must = must || r.jobs[later[n-1].Tag].To < until
	}
	may = now.crossed || now.mimicked || len(later) > pb.MostEarlier
	for _, d := range r.switches.spans {
		if r.valueAt(key, at-1) == "" && d.By.At > int64(until) && d.By.At < int64(at) && keys.Contains(&pb.Span{Start: d.Start, End: d.End}, []byte(key)) {
			flips, _ := slices.BinarySearch(d.Switched, int64(at))
			must = must || flips%2 == 0
		}
	}
	return must, must || may
}
