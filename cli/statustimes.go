package cli

import (
	"context"
	"encoding/json"
	"io"
	"slices"
	"time"

	"fernhollow.example/baton/internal/operate/breakdown"
	"fernhollow.example/baton/internal/operate/status"
)

// timesPatience is how long a frozen process, or a firewall, may hold the status up.
const timesPatience = time.Second

// times asks the processes where their time goes, and returns a breakdown for each model that has a gateway.
func (c *statusCommand) times(ctx context.Context, report status.Report) (times []breakdown.Breakdown) {
	dataPlane, err := c.dataPlane()
	if err != nil { // the directory has taken the same key, so only --tls with no key comes here
		return nil
	}
	rounds := 1
	if c.All && !c.Watch {
		rounds += (len(report.Endpoints) - 1) / breakdown.StagesPerRound
	}
	for range rounds {
		asking, cancel := context.WithTimeout(ctx, timesPatience)
		c.survey.Round(asking, dataPlane, report)
		cancel()
	}
	var models []string
	for _, gateway := range report.Gateways {
		if gateway.ModelName != "" && !slices.Contains(models, gateway.ModelName) {
			models, times = append(models, gateway.ModelName), append(times, c.survey.Breakdown(report, gateway.ModelName))
		}
	}
	return times
}

// writeJSON has the times only with --all, since programs poll it and would pay for questions that they do not need.
func (c *statusCommand) writeJSON(ctx context.Context, stdout io.Writer, report status.Report) error {
	if !c.All {
		return json.NewEncoder(stdout).Encode(report)
	}
	var fields map[string]json.RawMessage
	encoded, _ := json.Marshal(report) // plain fields cannot fail, here or below
	_ = json.Unmarshal(encoded, &fields)
	fields["time"], _ = json.Marshal(c.times(ctx, report))
	return json.NewEncoder(stdout).Encode(fields)
}
