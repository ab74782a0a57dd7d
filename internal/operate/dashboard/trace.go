package dashboard

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/history"
)

// lookupTime is how long gateways get to search their history. A frozen one takes all of it.
const lookupTime = 4 * time.Second

// story is the answer to /live/trace.
type story struct {
	// Text is as `baton trace` prints it, or empty if the request is unknown. The page puts its UTC times in the viewer's zone.
	Text string `json:"text"`
	// Partial means that some gateway could not be asked.
	Partial bool `json:"partial"`
}

func (d *Dashboard) serveTrace(w http.ResponseWriter, r *http.Request) {
	id, err := history.ParseID(r.FormValue("id"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), lookupTime)
	defer cancel()
	traces, err := baton.Lookup(ctx, d.config.Node, id)
	if err != nil { // with no directory, not even this gateway was asked
		traces = append(traces, d.config.History.Lookup(id)...)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(story{Text: history.Text(history.Merge(traces), time.UTC), Partial: err != nil}) // the viewer may have left
}
