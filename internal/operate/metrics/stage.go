package metrics

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"fernhollow.example/baton"
)

// Stage returns the handler of a stage's /metrics. Every sample has the label "stage".
func Stage(stage *baton.Stage, config baton.StageConfig, version string) http.Handler {
	return handler(prometheus.Labels{"stage": strconv.Itoa(config.Stage)}, func(s scrape) {
		stats := stage.Stats()
		s.node(stage.Name(), version, stats.Node, stats.Fenced)
		s.model(config.Model.Spec())
		s.timesheet(stage.Timesheet())
		s.add("stage_busy_seconds_total", "Time spent in the model.", stats.Busy.Seconds())
		s.add("stage_batches_total", "Calls of the model.", float64(stats.Batches))
		s.split("stage_positions_total", "Positions by how the stage got their state. Only a step is new work.", "kind", map[string]uint64{
			"step": stats.Steps, "rebuilt": stats.Rebuilt, "copied": stats.Copied, "reused": stats.Reused,
		})
		s.add("stage_drafts_total", "Positions that ran on a guess of their token.", float64(stats.Drafts))
		s.add("stage_drafts_kept_total", "Those that were right. They count as steps too.", float64(stats.DraftsKept))
		s.add("stage_diverged_total", "Rebuilds that did not give what the lost stage had given.", float64(stats.Diverged))
		s.add("stage_checks_total", "Answers to made-up inputs, by which the engine is compared with its peers.", float64(stats.Checks))
		s.add("stage_check_seconds_total", "The model's time for those.", stats.Checking.Seconds())
		s.add("stage_declined_total", "Generations and copies turned down for lack of memory.", float64(stats.Declined))

		s.add("stage_generations", "Generations that the stage runs.", float64(stats.Live))
		s.add("stage_spares", "Standby copies, and rebuilds that have not taken over yet.", float64(stats.Spares))
		s.add("stage_reserved_bytes", "What the state and logs of running generations are expected to grow to.", float64(stats.ReservedBytes))
		s.add("stage_disk_bytes", "Stored state on the disk.", float64(stats.DiskBytes))
		s.add("stage_kept_bytes", "The state of finished turns, in memory or on the disk.", float64(stats.KeptBytes))
		s.split("stage_uncopied_bytes", "The state of running generations that has no first copy, and of long ones that has no second.", "copy", map[string]uint64{
			"first": uint64(stats.UncopiedBytes), "second": uint64(stats.SecondUncopiedBytes),
		})
		s.add("stage_failed_calls_total", "Calls of the engine that ended in an error or a panic.", float64(stats.FailedCalls))
		s.add("stage_preemptions_total", "Times that a generation had to give up its memory for an older one.", float64(stats.Preemptions))
		s.add("stage_held_bytes", "The state, logs, kept results and stored chunks that are in memory.", float64(stats.HeldBytes))
		s.add("stage_memory_limit_bytes", "The most that may be reserved: --memory.", float64(stage.Memory()))
		s.add("stage_waiting_generations", "Generations that are waiting for the model.", float64(stats.Waiting))
		s.add("stage_backlog_seconds", "The model's time for the prompts and rebuilds that are waiting.", stats.Backlog.Seconds())
		s.add("stage_lag_seconds", "How long a token's step has lately taken, with its wait for the model.", stats.Lag.Seconds())
	})
}
