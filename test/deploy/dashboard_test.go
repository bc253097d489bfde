package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var (
	labelValues = regexp.MustCompile(`^label_values\((.*), \w+\)$`)
	selector    = regexp.MustCompile(`(\w+)(?:\{(.*?)\}|$)`)
	grouping    = regexp.MustCompile(`by \((.*?)\)`)
)

// dashboardQueries returns the PromQL of every panel and variable.
func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	check(t, json.Unmarshal([]byte(read(t, "../../deploy/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			queries = append(queries, labelValues.ReplaceAllString(variable.Query, "$1"))
		}
	}
	return queries
}

// checkReported fails unless pages have each metric of a query, with the labels that it selects or groups by.
func checkReported(query, pages string) error {
	selectors := selector.FindAllStringSubmatch(query, -1)
	if len(selectors) < max(1, strings.Count(query, "ebb_")) {
		return fmt.Errorf("%s: a metric is not limited to the chosen job", query)
	}
	for _, s := range selectors {
		labels := strings.Split(s[2], ", ")
		for _, by := range grouping.FindAllStringSubmatch(query, -1) {
			for name := range strings.SplitSeq(by[1], ", ") {
				labels = append(labels, name+"=")
			}
		}
		for _, label := range labels {
			if label == `job="$job"` || label == `instance=~"$node"` { // Prometheus adds these
				label = ""
			}
			if !regexp.MustCompile(`\n` + s[1] + `\b.*\b` + regexp.QuoteMeta(label)).MatchString(pages) {
				return fmt.Errorf("%s: no node reports %s{%s}", query, s[1], label)
			}
		}
	}
	return nil
}

func TestNodesReportWhatTheDashboardShows(t *testing.T) {
	var options devcluster.Options
	certs, backups := filepath.Dir(devtest.Secure(t, &options)), devtest.BackupRoot(t)
	secure := options.NodeArgs
	options.NodeArgs = func(i int) []string { return append(secure(i), "--backup-root", backups) }
	root := admin{t, certs, devtest.Start(t, options).Endpoints()}
	root.run("backup", "start", filepath.Join(backups, "billing"), "--every", "1m")
	root.run("feeds", "add", "mailer", "--all")

	scraper := http.Client{Transport: &http.Transport{TLSClientConfig: options.Admin.TLS}}
	queries := dashboardQueries(t)
	var pages strings.Builder
	eventually(t, func() (missing error) {
		pages.Reset()
		for _, address := range root.endpoints {
			response, err := scraper.Get("https://root:" + options.Admin.Token + "@" + address + "/metrics")
			check(t, err)
			_, err = io.Copy(&pages, response.Body)
			check(t, errors.Join(err, response.Body.Close()))
		}
		for _, query := range queries {
			missing = errors.Join(missing, checkReported(query, pages.String()))
		}
		return missing
	})

	for _, wrong := range []string{`ebb_leader{job="$job"}`, `ebb_cluster_nodes{state="up"}`, `sum by (zone) (ebb_leaders{job="$job"})`, `sum(ebb_leaders)`} {
		if checkReported(wrong, pages.String()) == nil {
			t.Errorf("%s passes too", wrong)
		}
	}
}

func TestPrometheusAcceptsTheDashboardsQueries(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs promtool, which comes with Prometheus")
	}
	parse := func(queries ...string) ([]byte, error) {
		var rules strings.Builder
		rules.WriteString("groups:\n- name: dashboard\n  rules:\n")
		for i, query := range queries {
			fmt.Fprintf(&rules, "  - {record: query%d, expr: %q}\n", i, query)
		}
		path := filepath.Join(t.TempDir(), "rules.yml")
		check(t, os.WriteFile(path, []byte(rules.String()), 0o600))
		return exec.Command("promtool", "check", "rules", path).CombinedOutput()
	}
	if out, err := parse(dashboardQueries(t)...); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	if _, err := parse("rate(ebb_reads_total)"); err == nil {
		t.Error("a rate without a range passes too")
	}
}
