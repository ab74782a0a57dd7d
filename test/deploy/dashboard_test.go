package deploy

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// dashboardQueries returns the panels' queries, with Grafana's variables filled in.
func dashboardQueries(t *testing.T) (queries []string) {
	t.Helper()
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(chart, "dashboard.json"))), &dashboard))
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$__rate_interval", "1m", "$pipeline", ".*").Replace(target.Expr))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	return queries
}

func TestTheDashboardsQueriesParse(t *testing.T) {
	parse := func(queries ...string) ([]byte, error) {
		var rules []string
		for i, query := range queries {
			rules = append(rules, fmt.Sprintf("{record: query%d, expr: %q}", i, query))
		}
		file := filepath.Join(t.TempDir(), "rules.yml")
		check(os.WriteFile(file, fmt.Appendf(nil, "groups: [{name: dashboard, rules: [%s]}]", strings.Join(rules, ", ")), 0o600))
		return exec.Command("promtool", "check", "rules", file).CombinedOutput()
	}
	if output, err := parse(dashboardQueries(t)...); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	if _, err := parse("rate(baton_gateway_tokens_total)"); err == nil {
		t.Error("a rate with no range passed")
	}
}

// checkLabels fails if a query selects or groups by a label that none of its metrics has.
func checkLabels(t *testing.T, queries []string, served string) {
	t.Helper()
	addedByPrometheus := []string{"job", "instance", "pipeline"}
	for _, query := range queries {
		metrics := strings.Join(regexp.MustCompile(`\bbaton_\w+`).FindAllString(query, -1), "|")
		for _, use := range regexp.MustCompile(`by \((.*?)\)|(\w+)[=!][=~]?"`).FindAllStringSubmatch(query, -1) {
			for label := range strings.SplitSeq(use[1]+use[2], ", ") {
				if slices.Contains(addedByPrometheus, label) {
					continue
				}
				if !regexp.MustCompile(`(?m)^(` + metrics + `)\{(.*,)?` + label + `="`).MatchString(served) {
					t.Errorf("no metric in %s has the label %s", query, label)
				}
			}
		}
	}
}
