package chaos

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/load"
)

const (
	vitalsEvery = time.Second
	// A resource is flat if it grew by no more than allowedGrowth, plus its slack.
	allowedGrowth = 0.2
	// judgedAfter is the shortest time after the ramp in which growth counts as a leak. In less,
	// heaps, links and contexts are still filling.
	judgedAfter = 10 * time.Minute
)

// The verdicts on a trend.
const (
	flat    = "flat"
	grew    = "GREW"
	filling = "rising, but the run is too short to tell a leak"
)

// vitals are one process's resources, or the mean of several, in the order of resources.
type vitals [len(resources)]float64

var resources = [...]struct {
	name  string
	slack float64
}{{"memory MiB", 4}, {"descriptors", 4}, {"goroutines", 8}}

// roles are in the order of [status.Report].
var roles = [...]string{"directory", "gateway", "stage"}

// Trend is how one resource changed, as the mean over a role's processes.
type Trend struct {
	Role     string `json:"role"`
	Resource string `json:"resource"`
	// Early and Late are the medians of the second and the last quarter of the time after the ramp.
	Early   float64 `json:"early"`
	Late    float64 `json:"late"`
	Verdict string  `json:"verdict"`
}

func vitalsFile(dir string, pid int) string {
	return filepath.Join(dir, "vitals", strconv.Itoa(pid)+".json")
}

// PublishVitals keeps a file with this process's resources up to date, for the run whose folder
// is dir, until ctx ends. Only a process itself can count its goroutines.
func PublishVitals(ctx context.Context, dir string) {
	for {
		v := vitals{2: float64(runtime.NumGoroutine())}
		if self, err := procfs.Self(); err == nil { // off Linux, the rest stay zero
			kernel, _ := self.NewStatus()
			descriptors, _ := self.FileDescriptorsLen()
			v[0], v[1] = float64(kernel.RssAnon)/(1<<20), float64(descriptors)
		}
		_ = writeJSON(vitalsFile(dir, os.Getpid()), v) // the reader does without a sample
		if !load.Sleep(ctx, vitalsEvery) {
			return
		}
	}
}

// history holds each role's mean vitals, a sample every vitalsEvery.
type history [len(roles)][]vitals

func (h *history) sample(dir string, cluster status.Report) {
	for role, processes := range [...][]status.Process{cluster.Directories, cluster.Gateways, cluster.Endpoints} {
		var mean vitals
		heard := 0.0
		for _, p := range processes {
			var v vitals
			if text, err := os.ReadFile(vitalsFile(dir, p.PID)); err != nil || json.Unmarshal(text, &v) != nil {
				continue // it has just started, or is writing
			}
			heard++
			for i := range mean {
				mean[i] += (v[i] - mean[i]) / heard
			}
		}
		if heard > 0 {
			h[role] = append(h[role], mean)
		}
	}
}

// trends judges a history that covers a time of span.
func (h *history) trends(span time.Duration) []Trend {
	var trends []Trend
	for role, samples := range h {
		quarter := len(samples) / 4
		if quarter == 0 {
			continue
		}
		for i, resource := range resources {
			values := make([]float64, len(samples))
			for n, v := range samples {
				values[n] = v[i]
			}
			t := Trend{roles[role], resource.name, median(values[quarter : 2*quarter]), median(values[len(values)-quarter:]), grew}
			if t.Late <= t.Early*(1+allowedGrowth)+resource.slack {
				t.Verdict = flat
			} else if span < judgedAfter {
				t.Verdict = filling
			}
			trends = append(trends, t)
		}
	}
	return trends
}
