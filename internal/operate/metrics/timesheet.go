package metrics

import (
	"encoding/json"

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
		if durations := &sheet.Phases[phase]; durations.Count() > 0 {
			const name, help = "phase_seconds", "What tokens have spent in each phase at this process, over the last 5 to 10 s."
			s.add(name, help, durations.Quantile(0.5).Seconds(), "phase", timesheet.Phase(phase).String(), "percentile", "50")
			s.add(name, help, durations.Quantile(0.99).Seconds(), "phase", timesheet.Phase(phase).String(), "percentile", "99")
		}
	}
	s.add("link_received_bytes_total", "Bytes that came from other processes.", float64(sheet.Life.Bytes))
	if len(sheet.Links) > 0 {
		s.add("link_slowest_round_trip_seconds", "The network's part of a round trip, on the slowest link that is in use.", sheet.Links[0].RoundTrip.Seconds())
	}
	if sheet.Life.EngineMemory > 0 {
		s.add("engine_cpu_seconds_total", "The CPU time of the engine's own processes.", sheet.Life.EngineCPU.Seconds())
		s.add("engine_resident_memory_bytes", "The memory of the engine's own processes.", float64(sheet.Life.EngineMemory))
	}
}
