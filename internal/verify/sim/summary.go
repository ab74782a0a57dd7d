package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// mostReasons is how many of the commonest causes, and reasons for moves, a summary shows.
const mostReasons = 8

// summary prints a finished replay as the referee would. Steps a second are for the full scale;
// every other count is of what was simulated.
type summary struct {
	*replay
	out    io.Writer
	missed []string // goals
}

func (r *replay) summarize(out io.Writer) (missed []string) {
	s := &summary{replay: r, out: out}
	s.printf("%s, seed %d, scale %g, load %g: %d events", r.file.Name, r.seed, r.scale, r.load, r.events)
	s.calm()
	s.load()
	s.phases()
	for i := range r.file.Faults {
		s.fault(&r.file.Faults[i])
	}
	s.printf("in all: %s", s.repairs(0, r.file.Duration))
	s.commonest("moved", r.waits.moves)
	s.commonest("moved after a verdict that waited last for", r.waits.verdicts)
	s.commonest("refused or failed", r.waits.causes)
	for _, goal := range s.missed {
		s.printf("MISSED %s", goal)
	}
	return s.missed
}

func (s *summary) printf(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func (s *summary) atMost(what string, got time.Duration, goalMS float64) {
	if goalMS > 0 && ms(got) > goalMS {
		s.missed = append(s.missed, fmt.Sprintf("%s: %.0f ms, goal %g", what, ms(got), goalMS))
	}
}

func (r *replay) sampleAt(t seconds) *sample { return &r.samples[min(int(t), len(r.samples)-1)] }

// busy returns the mean and the highest share of their cores' time that hosts in use spent, in percent.
func (r *replay) busy(hosts []*host, from, to seconds) (mean, most float64) {
	used := 0
	for _, h := range hosts {
		if spent := r.sampleAt(to).busy[h] - r.sampleAt(from).busy[h]; spent > 0 {
			share := 100 * spent.Seconds() / float64(int(to)-int(from)) / float64(h.cores)
			mean, most = mean+share, max(most, share)
			used++
		}
	}
	return mean / float64(max(used, 1)), most
}

func (r *replay) stepRate(seen *period, length seconds) float64 {
	return float64(seen.tokens*r.stages) / float64(length) / r.scale
}

// calm prints the time from the end of the ramp to the first fault.
func (s *summary) calm() {
	from, to := s.file.steadyFrom(), s.file.calmUntil()
	if int(to) <= int(from) {
		return
	}
	stages, busiestStage := s.busy(s.stageHosts, from, to)
	gateways, busiestGateway := s.busy(s.gatewayHosts, from, to)
	s.printf("machines busy before any fault: stages %.0f%% (at most %.0f%%), gateways %.0f%% (at most %.0f%%)", stages, busiestStage, gateways, busiestGateway)
	s.period("before any fault", from, to, waitGoals{})
}

// tokenCost is what a period took for each token, or for each stream.
type tokenCost struct {
	frames               float64
	stageCPU, gatewayCPU time.Duration
	connections, pairs   float64
}

func (r *replay) costOfTokens(from, to seconds) tokenCost {
	a, b := r.sampleAt(from), r.sampleAt(to)
	tokens, streams := max(r.waits.between(from, to).tokens, 1), float64(max(b.streams, 1))
	cpu := func(hosts []*host) (sum time.Duration) {
		for _, h := range hosts {
			sum += b.busy[h] - a.busy[h]
		}
		return sum / time.Duration(tokens)
	}
	return tokenCost{
		frames: float64(b.frames-a.frames) / float64(tokens), stageCPU: cpu(r.stageHosts), gatewayCPU: cpu(r.gatewayHosts),
		connections: float64(b.connections) / streams, pairs: float64(b.pairs) / streams,
	}
}

func (c tokenCost) String() string {
	return fmt.Sprintf("a token: %.3f frames, %v at stages, %v at gateways; a stream: %.3f connections, %.3f pairs",
		c.frames, c.stageCPU, c.gatewayCPU, c.connections, c.pairs)
}

func (s *summary) traffic(from, to seconds) {
	a, b, length := s.sampleAt(from), s.sampleAt(to), float64(int(to)-int(from))
	rates := []string{fmt.Sprintf("%.0f frames, %.0f MB", float64(b.frames-a.frames)/length, float64(b.bytes-a.bytes)/length/1e6)}
	for kind, name := range s.counts.kinds {
		if rate := float64(b.messages[kind]-a.messages[kind]) / length; rate >= 0.5 {
			rates = append(rates, fmt.Sprintf("%.0f %s", rate, name))
		}
	}
	s.printf("  a second: %s\n  %v", strings.Join(rates, ", "), s.costOfTokens(from, to))
}

func (s *summary) load() {
	goals := &s.file.Goals
	all := s.waits.between(0, seconds(len(s.waits.bySecond))).endings
	s.printf("requests: %d completed, %d cancelled, %d unfinished, %d refused, %d failed", all[completed], all[cancelled], all[unfinished], all[refused], all[failed])
	waitGoals := goals.waitGoals
	waitGoals.NoRefusals = false // this goal covers the ramp too
	if rate := s.period("after the ramp", s.file.steadyFrom(), s.file.Duration, waitGoals); rate < goals.StepsPerS {
		s.missed = append(s.missed, fmt.Sprintf("%.0f steps/s, goal %g", rate, goals.StepsPerS))
	}
	if goals.NoRefusals && all[refused] > 0 {
		s.missed = append(s.missed, fmt.Sprintf("%d refusals, goal 0", all[refused]))
	}
}

// period prints and judges the time between two moments, and returns its steps a second.
func (s *summary) period(name string, from, to seconds, goals waitGoals) (rate float64) {
	seen := s.waits.between(from, to)
	rate = s.stepRate(&seen, to-from)
	extra, first := seen.extras.quantile(0.99), quantile(seen.firsts, 0.99)
	s.printf("%s: %.0f steps/s, extra ms p50 %.1f p99 %.0f max %.0f, first token ms p50 %.0f p99 %.0f, %d refused, %d failed",
		name, rate, ms(seen.extras.quantile(0.5)), ms(extra), ms(seen.extras.worst), ms(quantile(seen.firsts, 0.5)), ms(first), seen.endings[refused], seen.endings[failed])
	s.printf("  %s", s.repairs(from, to))
	s.traffic(from, to)
	s.atMost(name+": p99 extra", extra, goals.P99ExtraMS)
	s.atMost(name+": worst extra", seen.extras.worst, goals.WorstExtraMS)
	s.atMost(name+": p99 first token", first, goals.P99FirstMS)
	if goals.NoRefusals && seen.endings[refused] > 0 {
		s.missed = append(s.missed, fmt.Sprintf("%s: %d refusals, goal 0", name, seen.endings[refused]))
	}
	return rate
}

func (r *replay) repairs(from, to seconds) string {
	a, b := r.sampleAt(from), r.sampleAt(to)
	return fmt.Sprintf("%d failovers, %d handovers, %d steps redone; positions: %d rebuilt, %d copied, %d reused",
		b.failovers-a.failovers, b.handovers-a.handovers, b.redone-a.redone, b.rebuilt-a.rebuilt, b.copied-a.copied, b.reused-a.reused)
}

func (s *summary) phases() {
	rates := map[string]float64{}
	for _, p := range s.file.Goals.Phases {
		rates[p.Name] = s.period(p.Name, p.From, p.To, p.waitGoals)
		if rates[p.Name] < p.Share*rates[p.Of] {
			s.missed = append(s.missed, fmt.Sprintf("%s: %.0f steps/s, goal %g of %s", p.Name, rates[p.Name], p.Share, p.Of))
		}
	}
}

func (s *summary) fault(plan *faultPlan) {
	var worst, until time.Duration
	var firsts []time.Duration
	var names, story []string
	refusals := 0
	for _, f := range s.fired {
		if f.plan == plan {
			waits, refused := s.waits.ofRequestsSent(f.at, f.at+plan.lasts()+firstWindow)
			if f.worstExtra > worst {
				worst, story = f.worstExtra, f.worstStory
			}
			until = f.until
			firsts, names = append(firsts, waits...), append(names, f.names()...)
			refusals += refused
		}
	}
	title, first := plan.title(), quantile(firsts, 0.99)
	s.printf("%s [%.40s]: extra ms max %.0f (goal %g), first token ms p99 %.0f (goal %g), %d refused",
		title, strings.Join(names, " "), ms(worst), plan.GoalExtraMS, ms(first), plan.GoalFirstMS, refusals)
	s.printf("  %s", s.repairs(plan.At, max(seconds(until.Seconds()), plan.At)))
	s.printf("  the worst stream: %s", strings.Join(story, "\n    "))
	s.atMost(title+": extra", worst, plan.GoalExtraMS)
	s.atMost(title+": p99 first token", first, plan.GoalFirstMS)
}

func (plan *faultPlan) title() string {
	title := fmt.Sprintf("%gs %s", plan.At, plan.Do)
	if plan.From != "" {
		title += "/" + plan.From
	}
	if plan.OneWay {
		title += "/one-way"
	}
	return strings.TrimSpace(title + " " + plan.Target)
}

func (f *firing) names() (names []string) {
	for _, h := range f.hosts {
		names = append(names, h.name)
	}
	if names != nil {
		return names
	}
	for _, p := range f.victims {
		names = append(names, p.name)
	}
	return names
}

func (s *summary) commonest(what string, counts map[string]int) {
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	for _, reason := range reasons[:min(len(reasons), mostReasons)] {
		s.printf("%7d %s: %s", counts[reason], what, reason)
	}
}

func (r *replay) printTimeline(out io.Writer) {
	fmt.Fprintln(out, " from streams  steps/s  extra p50    p99    max  first p99 refused failed failovers handovers redone  rebuilt   copied busy% most  frames pairs")
	for from := seconds(0); from+1 <= r.file.Duration; from++ {
		seen, a, b := r.waits.between(from, from+1), r.sampleAt(from), r.sampleAt(from+1)
		busy, most := r.busy(r.stageHosts, from, from+1)
		fmt.Fprintf(out, "%4.0fs %7d %8.0f %10.1f %6.0f %6.0f %10.0f %7d %6d %9d %9d %6d %8d %8d %5.0f %4.0f %7d %5d\n",
			from, b.streams, r.stepRate(&seen, 1), ms(seen.extras.quantile(0.5)), ms(seen.extras.quantile(0.99)), ms(seen.extras.worst),
			ms(quantile(seen.firsts, 0.99)), seen.endings[refused], seen.endings[failed],
			b.failovers-a.failovers, b.handovers-a.handovers, b.redone-a.redone, b.rebuilt-a.rebuilt, b.copied-a.copied, busy, most, b.frames-a.frames, b.pairs)
	}
}
