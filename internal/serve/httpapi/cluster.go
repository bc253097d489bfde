package httpapi

import (
	"fmt"
	"net/http"
	"strconv"
)

// An address says nothing of the cluster behind it. So a response names its cluster in clusterHeader,
// and a request that names another there is refused.
const clusterHeader = "Ebb-Cluster"

// TellCluster names the node's cluster in a response's headers, unless it has none yet.
func TellCluster(h http.Header, cluster uint64) {
	if cluster != 0 {
		h[clusterHeader] = []string{fmt.Sprintf("%016x", cluster)}
	}
}

// CheckCluster refuses a request that is meant for another cluster than the node's.
func CheckCluster(r *http.Request, cluster uint64) error {
	for _, value := range r.Header[clusterHeader] {
		if meant, err := strconv.ParseUint(value, 16, 64); err != nil || meant == 0 {
			return invalid("the header %s must be a cluster's id, as ebb settings shows it", clusterHeader)
		} else if meant != cluster {
			return problemf(codeUnavailable, "this node does not belong to cluster %016x", meant)
		}
	}
	return nil
}
