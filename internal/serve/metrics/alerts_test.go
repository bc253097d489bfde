package metrics_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestEveryKindOfProblemRaisesAnAlert(t *testing.T) {
	file, err := os.ReadFile("../../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	rules := string(file)
	// The rules for these go by a metric of their own.
	metrics := map[string]string{
		"certificate_expiring": "ebb_certificate_expiry_timestamp_seconds", "clock_offset": "ebb_clock_offset_seconds",
		"closed_lag": "ebb_closed_lag_seconds", "collection_held": "ebb_cluster_oldest_pin_seconds", "disk_full": "ebb_disk_full", "node_slow": "ebb_slow",
		"range_unavailable": "ebb_cluster_unavailable_ranges", "under_replicated": "ebb_cluster_under_replicated_ranges",
	}
	for _, name := range pb.Problem_Kind_name {
		kind := strings.ToLower(name)
		excluded := regexp.MustCompile(`kind!~"[^"]*\b` + kind + `\b`).MatchString(rules)
		switch {
		case strings.Contains(rules, "kind!~") && !excluded:
		case strings.Contains(rules, `kind="`+kind+`"`):
		case metrics[kind] != "" && strings.Contains(rules, metrics[kind]):
		default:
			t.Errorf("no rule covers %s", kind)
		}
	}
}
