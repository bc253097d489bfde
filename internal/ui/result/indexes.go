package result

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Index is a secondary index, and how far the nodes have got with it.
type Index struct {
	Name     string   `json:"name"`
	Spans    []Span   `json:"spans"`
	On       string   `json:"on"`
	Ready    bool     `json:"ready" doc:"Every node that answered has built its part. Until then lookups are right, but slow."`
	Replicas uint64   `json:"replicas" doc:"How many hold some of its keys."`
	Built    uint64   `json:"built" doc:"How many of those have their part of it."`
	Bytes    uint64   `json:"bytes" doc:"What it takes on all disks. It is 0 for a user who may read only some of its keys."`
	Problems []string `json:"problems"`
}

// IndexOf converts an index.
func IndexOf(x client.Index) Index {
	return Index{x.Name, Each(x.Spans, SpanOf), x.On, x.Ready(), x.Replicas, x.Built, x.Bytes, append([]string{}, view.IndexProblems(x)...)}
}

// ChangedIndex names an index that has been added or dropped.
type ChangedIndex struct {
	Name string `json:"name"`
}
