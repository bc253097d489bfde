//go:build integration

package view_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// The later a key is, the earlier it was written, so the first write that is found is not the first.
func TestChartSkipsOnlyBlankTime(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	cluster := devtest.Start(t, devcluster.Options{Nodes: 1, SplitKeys: [][]byte{[]byte("b"), []byte("c")}})
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var now client.Timestamp
	for _, key := range []string{"c", "b", "a"} {
		time.Sleep(200 * time.Millisecond)
		if now, err = db.WithTag(key).Put(t.Context(), []byte(key), nil); err != nil {
			t.Fatal(err)
		}
	}
	activity, err := view.Chart{Spans: []client.Span{client.All()}, Columns: 100}.Fetch(t.Context(), db, now)
	tags, newest := view.Shown(activity, view.Earlier{}, 10)
	if err != nil || len(tags) != 3 {
		t.Fatalf("got %+v, %v", activity, err)
	}
	for _, tag := range tags {
		if want := int((tag.FirstWrite - activity.From - 1) / client.Timestamp(activity.Width.Microseconds())); slices.Index(tag.Writes, 1) != want {
			t.Errorf("%s is not in column %d: %v", tag.Tag, want, tag.Writes)
		}
	}
	if len(newest) != 1 || newest[0].Tag != "a" || tags[0].Writes[0] != 1 {
		t.Errorf("got %+v", tags)
	}
}

func TestRewindsTakeNoClientsLine(t *testing.T) {
	var activity client.Activity
	for _, tag := range []string{"rewind:1", "rewind:2", "web", "billing"} {
		activity.Tags = append(activity.Tags, client.TagActivity{Tag: tag, Writes: []uint64{1}})
	}
	if tags, _ := view.Shown(activity, view.Earlier{}, 3); len(tags) != 3 || view.HasTag(tags, "rewind:2") {
		t.Errorf("the lines are %v", tags)
	}
}

func TestNewestIsTheWriterThatAppearedLast(t *testing.T) {
	for appeared, want := range map[string]string{
		"invoicer payments ":           "",
		" v1/issue v2/issue v2/pay":    "v2/pay v2/issue",
		"v2/issue v2/pay web v2/later": "v2/later",
		"web rewind:1":                 "web",
	} {
		var activity client.Activity
		for i, tag := range strings.Split(appeared, " ") {
			activity.Tags = append(activity.Tags, client.TagActivity{Tag: tag, Writes: []uint64{0, 1}, FirstWrite: client.Timestamp(i + 1)})
		}
		_, newest := view.Shown(activity, view.Earlier{}, 10)
		var got []string
		for _, tag := range newest {
			got = append(got, tag.Tag)
		}
		if !slices.Equal(got, strings.Split(want, " ")) {
			t.Errorf("of %q the newest are %q", appeared, got)
		}
	}
}
