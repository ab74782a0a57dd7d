package deploy

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"
)

// scrapeTargets returns the addresses in prometheus.yml, by job.
func (s *site) scrapeTargets() map[string][]string {
	var config struct {
		Jobs []struct {
			Name   string                       `json:"job_name"`
			Groups []struct{ Targets []string } `json:"static_configs"`
		} `json:"scrape_configs"`
	}
	check(yaml.Unmarshal([]byte(s.file("prometheus.yml")), &config))
	targets := map[string][]string{}
	for _, job := range config.Jobs {
		for _, group := range job.Groups {
			targets[job.Name] = append(targets[job.Name], group.Targets...)
		}
	}
	return targets
}

func TestTheUnitsServeAllThatTheAlertsTheDashboardAndTheAutoscalerUse(t *testing.T) {
	s := newSite(t).startAll()
	var served strings.Builder
	jobs := s.scrapeTargets()
	for _, targets := range jobs {
		for _, target := range targets {
			status, metrics := s.get(target, "/metrics", s.token)
			if status != http.StatusOK {
				t.Fatalf("%s gives %d: %s", target, status, metrics)
			}
			served.WriteString(metrics)
		}
	}
	users := s.file("alerts.yml") + s.file("kubernetes/values.yaml") + s.file("kubernetes/templates/autoscaling.yaml") +
		strings.Join(dashboardQueries(t), "\n")
	for _, name := range regexp.MustCompile(`\bbaton_[a-z_]+`).FindAllString(users, -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(served.String()) {
			t.Errorf("no unit serves %s", name)
		}
	}
	checkLabels(t, dashboardQueries(t), served.String())
	for _, job := range regexp.MustCompile(`job="(.*?)"`).FindAllStringSubmatch(users, -1) {
		if jobs[job[1]] == nil {
			t.Errorf("Prometheus has no job %s", job[1])
		}
	}
	for sample, want := range map[string]int{"baton_directory_serving 1": 3, "baton_directory_leading 1": 1} {
		if got := strings.Count(served.String(), "\n"+sample+"\n"); got != want {
			t.Errorf("%d members have %s, want %d", got, sample, want)
		}
	}
}

// Kubernetes would restart nodes that failed their liveness probe while they wait.
func TestWithNoQuorumNodesAreAliveButNotReady(t *testing.T) {
	s := newSite(t)
	nodes := map[string]int{"baton-directory@0": 2381, "baton-stage@0": 2810, "baton-gateway": 8080}
	for unit, port := range nodes {
		s.start(1, unit)
		s.awaitStatus(s.address(1, port), "/livez", http.StatusOK)
		s.awaitStatus(s.address(1, port), "/readyz", http.StatusServiceUnavailable)
	}
	second := s.start(2, "baton-directory@1")
	s.awaitStatus(s.address(1, 2381), "/readyz", http.StatusOK)
	check(second.Kill())
	s.awaitStatus(s.address(1, 2381), "/readyz", http.StatusServiceUnavailable)
	for _, port := range nodes {
		s.awaitStatus(s.address(1, port), "/livez", http.StatusOK)
	}
}
