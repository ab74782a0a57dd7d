package e2e

import (
	"encoding/json"
	"testing"

	"fernhollow.example/baton/internal/operate/breakdown"
)

func TestASlowStageIsNamedOnThePageInTheStatusAndInTheMetrics(t *testing.T) {
	page, dir := newTab(t), t.TempDir()
	d, _ := up(t, dir, "--directories=1", "--replicas=2", "--stage-metrics", "--call-cost=2ms", "--heavy-stage=2", "--heavy-factor=150", calm[0])
	url, token := livePage(d)
	page.MustNavigate(url + "/#token=" + token)
	page.await(`$("#summary").innerText.includes("No token was generated") && $$(".cell .bar").length === 8 && $("#verdict.healthy")`)

	open(t, newClient(t, []string{url}, expectations{}), "take your time", endless)
	page.awaitVerdict("Slowed")
	page.await(`/Stage 2 is the bottleneck\s+A token spends [23]\d\d ms in its model/.test($("#findings").innerText) && $('.slowed[data-name$="/s2"]')`)
	page.await(`/stage 2\s+[23]\d\d ms/.test($("#token-phases").innerText) && /stage 2\s+\d\d% model/.test($("#uses").innerText)`)
	page.fitsEveryScreen("slow-stage")

	wantIn(t, succeeds(t, "status", "--dir", dir), `(?s)slowed: Stage 2 is the bottleneck.*\nTOKEN .*\nstage 2 [^\n]* [23]\d\d ms / `)
	var printed struct{ Time []breakdown.Breakdown }
	must(t, json.Unmarshal([]byte(succeeds(t, "status", "--json", "--all", "--dir", dir)), &printed))
	if len(printed.Time) != 1 || printed.Time[0].Stages[2].Phases["model"].Typical < 0.28 {
		t.Errorf("the status has the times %+v", printed.Time)
	}
	_, first := askStage(t, dir, stageName(0, 2), "/metrics")
	_, second := askStage(t, dir, stageName(1, 2), "/metrics")
	wantIn(t, first+second, `\nbaton_phase_seconds\{percentile="50",phase="model",stage="2"\} 0\.[23]`)
	wantIn(t, first+second, `\nbaton_time_seconds_total\{stage="2",use="idle"\} \d`)
}
