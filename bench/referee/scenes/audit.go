package scenes

import (
	"encoding/json"
	"os"
	"strings"
	"time"
)

// checkAudit has "baton audit" judge the nodes' own record. The model is deterministic, so no client
// can tell whether a step ran twice or a stale reply was accepted.
func (s *scene) checkAudit() {
	s.closeFaults(true)
	s.must(os.WriteFile("faults.json", auditFaults(&s.rec), 0o600))
	out, err := s.run(s.baton, "audit", "audit", "--faults", "faults.json", "--json")
	var figures struct {
		Tokens, Steps, Failovers int64
		Redone                   int64 `json:"redone_steps"`
		Healthy                  int64 `json:"healthy_failovers"`
	}
	if json.Unmarshal([]byte(out), &figures) != nil {
		s.expect("audit", false, "no report: %v", err)
		return
	}
	s.note("audit: %d steps, %d redone, %d failovers, %d of them from healthy stages", figures.Steps, figures.Redone, figures.Failovers, figures.Healthy)
	if s.harmless {
		s.read("no-redo", float64(figures.Redone), 0, "steps that ran twice, though nothing died, paused or was cut off")
	}
	s.read("audit", float64(s.tokens.Load()-figures.Tokens), 0, "tokens that clients got and the record lacks")
	var report string
	if err != nil {
		report, _ = s.run(s.baton, "audit", "audit", "--faults", "faults.json") // it fails again, with the stories
		s.must(os.WriteFile("audit.txt", []byte(report), 0o600))
	}
	for promise, stories := range violations(report, err != nil) {
		s.read(promise, float64(len(stories)), 0, "violations in audit.txt, such as %q", stories[:min(1, len(stories))])
	}
}

// violations sorts a report's stories by promise. A failure with no story is itself a violation.
func violations(report string, failed bool) map[string][]string {
	found := map[string][]string{"step-once": nil, "old-epoch": nil, "audit": nil}
	stories := strings.Split("\n"+report, "\nbroken: ")[1:]
	if failed && len(stories) == 0 {
		found["audit"] = []string{report}
	}
	for _, story := range stories {
		title, rest, _ := strings.Cut(story, "\n")
		summary, _, _ := strings.Cut(rest, "\n")
		promise := "audit"
		if strings.Contains(title, "twice") {
			promise = "step-once"
		} else if strings.Contains(title, "epoch") {
			promise = "old-epoch"
		}
		found[promise] = append(found[promise], title+": "+summary)
	}
	return found
}

// auditFaults writes the faults as docs/testing.md describes.
func auditFaults(rec *Record) []byte {
	type fault struct {
		PID     int       `json:"pid,omitzero"`
		At      time.Time `json:"at"`
		Until   time.Time `json:"until,omitzero"`
		Cut     bool      `json:"cut"`
		Covered bool      `json:"covered"`
	}
	faults := []fault{}
	for _, f := range rec.Faults {
		entry := fault{At: rec.Began.Add(f.At), Until: rec.Began.Add(f.Until), Cut: f.Cut, Covered: f.Effect == covered}
		switch f.Effect {
		case outage, larger:
			entry.Until = rec.Began.Add(f.Settled)
			faults = append(faults, entry)
			entry.Until = rec.Began.Add(f.Until)
		case planned, gatewayDraining, memberLost, wiped:
			continue // listing these would excuse the waits that they overlap
		}
		if f.What == "kill" {
			entry.Until = time.Time{}
		}
		for _, entry.PID = range f.PIDs {
			faults = append(faults, entry)
		}
	}
	data, _ := json.Marshal(faults) // only plain values
	return data
}
