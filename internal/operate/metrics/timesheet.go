package metrics

import (
	"encoding/json"
	"time"

	"fernhollow.example/baton/internal/operate/timesheet"
)

// timesheet reports where a process's time goes.
func (s scrape) timesheet(encoded []byte) {
	var sheet timesheet.Sheet
	_ = json.Unmarshal(encoded, &sheet) // this process has just encoded it
	for use, spent := range sheet.Life.Spent {
		s.add("time_seconds_total", "The time of a stage's engine, or of a gateway's average thread: in the model, in baton, waiting for a core, the network or the disk, and idle.",
			spent.Seconds(), "use", timesheet.Use(use).String())
	}
	for phase := range sheet.Phases {
		if durations := &sheet.Phases[phase]; durations.Count() > 0 || timesheet.Phase(phase) == timesheet.Unread { // so that an idle process has the metric too
			const name, help = "phase_seconds", "What tokens have spent in each phase at this process, over the last 5 to 10 s."
			s.add(name, help, durations.Quantile(0.5).Seconds(), "phase", timesheet.Phase(phase).String(), "percentile", "50")
			s.add(name, help, durations.Quantile(0.99).Seconds(), "phase", timesheet.Phase(phase).String(), "percentile", "99")
		}
	}
	s.add("link_received_bytes_total", "Bytes that came from other processes.", float64(sheet.Life.Bytes))
	var slowest time.Duration
	if len(sheet.Links) > 0 {
		slowest = sheet.Links[0].RoundTrip
	}
	s.add("link_slowest_round_trip_seconds", "The network's part of a round trip on the slowest link that is in use, or 0.", slowest.Seconds())
	s.add("engine_cpu_seconds_total", "The CPU time of a stage's engine, if that has processes of its own.", sheet.Life.EngineCPU.Seconds())
	s.add("engine_resident_memory_bytes", "The memory of a stage's engine, if that has processes of its own.", float64(sheet.Life.EngineMemory))
}
