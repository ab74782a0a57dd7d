package metrics

import (
	"net/http"
	"strconv"
	"strings"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/history"
	"fernhollow.example/baton/internal/operate/usage"
	"fernhollow.example/baton/openai"
)

// GatewayConfig has the sources of a gateway's metrics.
type GatewayConfig struct {
	Gateway *baton.Gateway
	Waits   *Waits
	History *history.Store
	Usage   *usage.Log // may be nil
	Front   func() openai.Stats
	Version string
}

// Gateway returns the handler of a gateway's /metrics.
func Gateway(config GatewayConfig) http.Handler {
	gateway := config.Gateway
	return handler(nil, func(s scrape) {
		stats := gateway.Stats()
		s.node(gateway.Name(), config.Version, stats.Node, stats.Fenced)
		s.model(gateway.Spec())
		s.timesheet(gateway.Timesheet())
		s.generations(stats.OwnerStats)
		s.queue(stats.QueueStats)
		s.needs(gateway.Needs())
		s.holders(gateway.Holders(), gateway.Spec().Stages, stats.Cell)
		s.add("gateway_dropped_hook_calls_total", "Tokens, moves and traces that went unrecorded because the recording fell behind.", float64(stats.DroppedHookCalls))
		s.front(config.Front())
		s.history(config.History.Stats())
		s.usage(config.Usage.Stats())
		s.add("gateway_longest_wait_seconds", "The longest that a generation has now been waiting since its last token.", gateway.LongestWait().Seconds())
		var waits Waits
		gateway.BetweenHooks(func() { waits = *config.Waits })
		s.waits(&waits)
	})
}

func (s scrape) generations(stats baton.OwnerStats) {
	s.add("gateway_generations", "Generations that the gateway runs.", float64(stats.Live))
	s.add("gateway_exposed_generations", "Generations that need a standby copy and lack one.", float64(stats.Exposed))
	s.add("gateway_replicas_needed", "The highest of gateway_holders_needed. To scale whole replicas, use its sum over gateways.", stats.ReplicasNeeded)
	s.add("gateway_accepted_total", "Requests accepted. Each is running or has ended.", float64(stats.Accepted))
	s.split("gateway_ended_total", "Generations that have ended.", "outcome", map[string]uint64{
		"completed": stats.Completed, "cancelled": stats.Cancelled, "failed": stats.Failed,
	})
	s.split("gateway_refused_total", "Requests refused before acceptance, without batch work.", "reason", map[string]uint64{
		"no_live_stage": stats.RefusedNoStage, "overloaded": stats.RefusedOverloaded,
	})
	s.add("gateway_tokens_total", "Tokens released to clients.", float64(stats.Tokens))
	s.split("gateway_moves_total", "Stages of generations that moved, without their holder's help or with it.", "kind", map[string]uint64{
		"failover": stats.Failovers, "handover": stats.Handovers,
	})
	s.add("gateway_cells", "Cells into which the gateway divides the fleet.", float64(stats.Cells))
	s.add("gateway_relayed_streams", "The gateway's clients whose generations run in other cells.", float64(stats.Relayed))
	s.split("gateway_relayed_total", "Requests that another cell took, because it had their prefix or state, or else room.", "reason", map[string]uint64{
		"state": stats.RelayedToState, "room": stats.RelayedToRoom,
	})
	s.add("gateway_suspicions_total", "Times that a stage process went silent.", float64(stats.Suspicions))
	s.add("gateway_evictions_total", "Times that all work was taken back from a stage process.", float64(stats.Evictions))
	s.add("gateway_complaints_total", "Reports from a stage process that it cannot reach another.", float64(stats.Complaints))
}

func (s scrape) queue(stats baton.QueueStats) {
	s.add("gateway_queued_requests", "New requests that are waiting for room.", float64(stats.Queued))
	s.add("gateway_queued_total", "Requests that have waited for room, whatever came of them.", float64(stats.Waited))
	s.add("gateway_queued_seconds_total", "The time that they waited.", stats.WaitedFor.Seconds())
}

func (s scrape) needs(needs []baton.StageNeed) {
	for stage, need := range needs {
		s.add("gateway_holders_needed", "This gateway's part of the processes that demand needs of a stage. Scale the stage on its sum over gateways.",
			need.Needed, "stage", strconv.Itoa(stage))
	}
}

func (s scrape) front(stats openai.Stats) {
	s.add("http_connections", "Open connections of clients.", float64(stats.Connections))
	s.add("http_connection_limit", "The most connections that the gateway takes.", float64(stats.ConnectionLimit))
	s.add("http_body_bytes", "Memory held by large request bodies.", float64(stats.BodyBytes))
	for status, count := range stats.Errors {
		s.add("http_errors_total", "Requests to the API that got an error's HTTP status.", float64(count), "status", strconv.Itoa(status))
	}
	for _, key := range stats.Keys {
		name := strings.ToValidUTF8(key.Name, "?")
		add := func(metric, help string, value float64) { s.add(metric, help, value, "key", name) }
		add("key_weight", "An API key's share, relative to other keys, when the cluster is full.", key.Weight)
		add("key_generations", "Generations that an API key is running.", float64(key.Live))
		add("key_accepted_total", "An API key's requests that were accepted.", float64(key.Accepted))
		add("key_refused_total", "An API key's requests that were refused.", float64(key.Refused))
		add("key_prompt_tokens_total", "Tokens in an API key's prompts.", float64(key.PromptTokens))
		add("key_cached_tokens_total", "Prompt tokens of an API key whose state was found stored.", float64(key.CachedTokens))
		add("key_tokens_total", "Tokens generated for an API key.", float64(key.Tokens))
	}
}

func (s scrape) history(stats history.Stats) {
	s.add("history_queued_records", "Records of requests that are waiting for the disk.", float64(stats.Queued))
	s.add("history_dropped_records_total", "Records lost to a full queue or a failed write.", float64(stats.Dropped))
	s.add("history_evicted_files_total", "Files removed for lack of room before they were a day old.", float64(stats.Evicted))
	s.add("history_disk_bytes", "The size of the history's folder.", float64(stats.DiskBytes))
}

func (s scrape) usage(stats usage.Stats) {
	s.add("usage_unsaved_seconds", "The time since usage records were last made durable. A crash now would lose that much.", stats.Unsaved.Seconds())
	s.add("usage_queued_bytes", "Usage records that are waiting for the disk.", float64(stats.QueuedBytes))
	s.add("usage_dropped_lines_total", "Usage records lost to a full queue.", float64(stats.Dropped))
}

// holders reports zeroes too, so that a stage with no process left can raise an alert.
func (s scrape) holders(views []baton.HolderView, stages, cell int) {
	type kind struct {
		stage int
		state string
	}
	counts := map[kind]float64{}
	for _, view := range views {
		counts[kind{view.Stage, view.State}]++
	}
	s.miscomputing(views)
	var ofCell []string
	if cell > 0 {
		ofCell = []string{"cell", strconv.Itoa(cell)}
	}
	for stage := range stages {
		for _, state := range []string{"serving", "slow", "draining", "suspect", "unreachable", "broken", "gone"} {
			s.add("gateway_holders", "Stage processes, as the gateway judges them.", counts[kind{stage, state}],
				append([]string{"stage", strconv.Itoa(stage), "state", state}, ofCell...)...)
		}
	}
}
