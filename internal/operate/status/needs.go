package status

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/roster"
)

// Need is what recent demand needs of one stage, in processes: the sum of the gateways' baton.StageNeed.
type Need struct {
	ModelName string  `json:"model_name"`
	Model     string  `json:"model"`
	Stage     int     `json:"stage"`
	Needed    float64 `json:"needed"`
	Load      float64 `json:"load"`
}

// addNeeds takes one gateway's parts.
func (r *Report) addNeeds(gateway roster.Info, parts []roster.Need) {
	for stage, part := range parts {
		if part.Needed == 0 {
			continue
		}
		i := slices.IndexFunc(r.Needs, func(n Need) bool { return n.Model == gateway.Model && n.Stage == stage })
		if i < 0 {
			i, r.Needs = len(r.Needs), append(r.Needs, Need{ModelName: gateway.ModelName, Model: gateway.Model, Stage: stage})
		}
		r.Needs[i].Needed += float64(part.Needed)
		r.Needs[i].Load += float64(part.Load)
	}
}

// Serving counts the processes that a need has.
func (r Report) Serving(need Need) (count int) {
	for _, p := range r.Endpoints {
		if p.Model == need.Model && p.Stage == need.Stage && p.serves() {
			count++
		}
	}
	return count
}

func (r Report) needsTable(b *strings.Builder) {
	table(b, "DEMAND\tSERVING\tNEEDED\tLOAD\tVERSION", r.Needs, func(n Need) []any {
		serving, load := r.Serving(n), "-"
		if serving > 0 {
			load = fmt.Sprintf("%.0f%%", 100*n.Load/float64(serving))
		}
		return []any{fmt.Sprintf("%s stage %d", n.ModelName, n.Stage), serving, math.Ceil(n.Needed), load, n.Model}
	})
}
