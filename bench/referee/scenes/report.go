package scenes

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Result is how one scene went. Error is set if its script could not be played to the end.
type Result struct {
	Scene            string
	Took             time.Duration
	Requests, Faults int
	Notes            []string
	Verdicts         map[string]*Verdict
	Error            string
}

func (r Result) summary() string {
	head := fmt.Sprintf("%s: %d requests and %d faults in %.0f s", r.Scene, r.Requests, r.Faults, r.Took.Seconds())
	return strings.Join(append([]string{head}, r.Notes...), "\n    ")
}

// report prints a line for each promise, and returns whether every scene ended and broke none.
func report(w io.Writer, results []Result) bool {
	counts := map[string]int{}
	for _, p := range promises {
		var total Verdict
		for _, r := range results {
			if v := r.Verdicts[p.name]; v != nil {
				total.Tried, total.Broken, total.Longest = total.Tried+v.Tried, total.Broken+v.Broken, max(total.Longest, v.Longest)
				for _, evidence := range v.Evidence {
					total.Evidence = append(total.Evidence, fmt.Sprintf("%s (%d in all): %.900s", r.Scene, v.Broken, evidence))
				}
			}
		}
		word, figures := "held", fmt.Sprintf("%d cases", total.Tried)
		if total.Broken > 0 {
			word, figures = "broken", fmt.Sprintf("%d of %s", total.Broken, figures)
		} else if total.Tried == 0 {
			word = "untried"
		}
		if total.Longest > 0 {
			figures += fmt.Sprintf(", longest %.2f s", total.Longest.Seconds())
		}
		counts[word]++
		fmt.Fprintf(w, "%-8s %-13s %s (%s)\n", word, p.name, p.text, figures)
		for _, evidence := range total.Evidence {
			fmt.Fprintln(w, "        ", evidence)
		}
	}
	var requests, faults, unfinished int
	for _, r := range results {
		requests, faults = requests+r.Requests, faults+r.Faults
		if r.Error != "" {
			unfinished++
			fmt.Fprintf(w, "the scene %s did not end: %s\n", r.Scene, r.Error)
		}
	}
	fmt.Fprintf(w, "%d held, %d broken and %d untried, over %d requests and %d faults\n", counts["held"], counts["broken"], counts["untried"], requests, faults)
	return counts["broken"] == 0 && unfinished == 0
}
