package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/roster"
)

// watchedRig is a cluster on the host "rack-7", with the live page of gateway/0 open.
func watchedRig(t *testing.T, s shape) (*rig, tab) {
	t.Helper()
	needBrowser(t)
	tokenFile := filepath.Join(t.TempDir(), "token")
	must(t, operator.EnsureToken(tokenFile))
	s.nodeFlags = append(s.nodeFlags, "--operator-token", tokenFile, "--host", "rack-7")
	r := newRig(t, s)
	page := openTab(t)
	page.MustNavigate(r.cluster.URLs()[0] + "/#token=" + strings.TrimSpace(readText(t, tokenFile)))
	page.awaitVerdict("Healthy: requests are accepted, and nothing is missing")
	return r, page
}

// awaitVerdict waits for a top line that starts with a regular expression.
func (p tab) awaitVerdict(pattern string) {
	p.t.Helper()
	p.await(fmt.Sprintf(`new RegExp(%q).test($("#verdict p").innerText)`, "^"+pattern))
}

// awaitIncident waits for a row that has a regular expression.
func (p tab) awaitIncident(pattern string) {
	p.t.Helper()
	p.await(fmt.Sprintf(`$$("#incidents li").some((row) => new RegExp(%q, "s").test(row.innerText))`, pattern))
}

func (p tab) lookUp(id string) {
	p.t.Helper()
	p.MustElement("#request").MustSelectAllText().MustInput(id)
	p.press("#lookup button")
}

// completeAs runs a request of three tokens under an X-Request-Id.
func completeAs(t *testing.T, url, requestID string) {
	t.Helper()
	body := strings.NewReader(`{"model": "fake", "prompt": "hello", "max_tokens": 3}`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/completions", body)
	must(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-Request-Id", requestID)
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	must(t, reply.Body.Close())
}

// awaitFile waits until just one file of the history's folder matches a pattern, and has a text.
func (r *rig) awaitFile(pattern, text string) {
	r.t.Helper()
	eventually(r.t, func() error {
		files, _ := filepath.Glob(filepath.Join(r.dir, "history", pattern))
		if len(files) != 1 || !strings.Contains(readText(r.t, files[0]), text) {
			return fmt.Errorf("want one file with %s, got %v", text, files)
		}
		return nil
	})
}

func replicaNames(replica int) (names []string) {
	for stage := range stages {
		names = append(names, stageName(replica, stage))
	}
	return names
}

func TestLivePageKnowsWhatIsMissingThroughARestart(t *testing.T) {
	r, page := watchedRig(t, shape{replicas: 3, gatewayFlags: calm})
	r.run("drain", stageName(0, 1))
	r.run("move", stageName(1, 1))
	page.await(`$('.vacant[data-name="fake/r0/s1"]') && $("#figures").innerText.includes("11 of 11") && $("#verdict.healthy")`)

	r.freeze(replicaNames(2)...) // a thread that waits for the disk would delay its exit, which is then an incident of its own
	r.kill(replicaNames(2)...)
	const verdict, incident = "Degraded: 4 stages on rack-7 are missing", "Lost 4 stages on rack-7"
	page.awaitIncident(incident)
	page.awaitVerdict(verdict)
	page.await(`$("#figures").innerText.includes("7 of 11") && $('.gone[data-name="fake/r2/s3"]').innerText.includes("rack-7")`)
	page.press("#incidents summary")
	page.awaitIncident("fake/r2/s0, fake/r2/s1, fake/r2/s2, fake/r2/s3")
	page.fitsEveryScreen("missing")

	r.awaitFile("live-*.json", "stage-lost")
	r.kill("gateway/0")
	page.awaitVerdict("Unknown: no news")
	r.start("gateway/0")
	page.awaitVerdict(verdict)
	page.awaitIncident(incident + ".*fake/r2/s3")
	page.await(`/refused\s+0 . 0 in \d+ s/.test($("#figures").innerText)`)

	r.start(stageName(2, 0))
	page.awaitVerdict("Degraded: fake/r2/s1, fake/r2/s2 and fake/r2/s3 on rack-7 are missing")
	page.press("#dismiss")
	page.awaitVerdict(`Degraded: fake/r1/s1 on rack-7 is the only holder of stage 1\.$`)
	page.await(`$("#dismiss").hidden && $("#figures").innerText.includes("8 of 8")`)
	r.start(stageName(0, 1))
	page.awaitVerdict("Healthy")
}

func TestLivePageShowsAnotherGatewaysFailoverAndDeath(t *testing.T) {
	r, page := watchedRig(t, shape{gateways: 2, gatewayFlags: calm})
	completeAs(t, r.cluster.URLs()[1], "order<i>&17") // early, so that the gateway's last count of its streams leaves it out
	stream := open(t, newClient(t, r.cluster.URLs()[1:], expectations{}), "elsewhere", endless)
	victim := r.busy(2).Name
	page.await(`$(".series.mean").getAttribute("d")`)
	r.freeze(victim)
	page.awaitIncident("Lost " + victim + ` on rack-7: .*1 move · longest wait [\d.]+ s · none failed`)
	page.await(`/Longest wait\s+[\d.]+ s/.test($("#figures").innerText) && $$("#incidents li.gone").length === 1`)
	r.kill(victim)

	page.lookUp(" " + stream.ID())
	page.await(fmt.Sprintf(`$("#story").innerText.includes("by gateway/1") && $("#story").innerText.includes("left %s")`, victim))
	page.fitsEveryScreen("lookup")
	page.lookUp("order<i>&17")
	page.await(`$("#story").innerText.includes("order<i>&17") && $("#story").innerText.includes("completed after 3 tokens")`)
	page.lookUp("cmpl-000000000000000000000000")
	page.await(`$("#story").innerText.startsWith("No such request")`)

	r.kill("gateway/1")
	page.awaitVerdict("Degraded: gateway/1 on rack-7 is missing")
	page.awaitIncident("Lost gateway/1 on rack-7.*1 stream cut")
	page.awaitIncident(victim + ".*1 move") // which only the dead gateway saw
	page.await(`$("#control .gone").innerText.includes("was on rack-7")`)
}

func TestLivePageSaysDownAndCountsTheRefusals(t *testing.T) {
	r, page := watchedRig(t, shape{gatewayFlags: calm})
	page.MustEval(`() => { Object.defineProperty(document, "hidden", { value: true }) }`) // as in a background tab
	r.kill(stageName(0, 3), stageName(1, 3))
	page.await(`document.title === "baton · down"`)
	page.awaitVerdict("Down: no replica serves stage 3; fake/r0/s3 and fake/r1/s3 on rack-7 are missing")
	page.awaitIncident("gateway/0 refused every request")
	page.press("#send")
	page.awaitIncident("refused every request.*1 request refused")
	page.fitsEveryScreen("down")
	r.start(stageName(0, 3), stageName(1, 3))
	page.awaitVerdict("Healthy")
	page.awaitIncident("refused every request")
}

func TestLivePageSaysThatGatewaysAreFull(t *testing.T) {
	r, page := watchedRig(t, shape{gatewayFlags: append([]string{"--max-generations=1"}, calm...)})
	open(t, newClient(t, r.cluster.URLs(), expectations{}), "the only one", endless)
	page.awaitVerdict("Degraded: gateway/0 is refusing requests for lack of room")
	page.awaitIncident("gateway/0 had no room")
}

func TestLivePageDoesNotBlameAStageForTheGatewaysFreeze(t *testing.T) {
	r, page := watchedRig(t, shape{})
	open(t, newClient(t, r.cluster.URLs(), expectations{}), "wait for me", endless)
	r.busy(0)
	page.MustEval(`() => { window.titles = []; new MutationObserver(() => titles.push(document.title)).observe(document.querySelector("title"), { childList: true }) }`)
	r.pause("gateway/0")
	page.awaitIncident(`gateway/0 froze for [\d.]+ s.*longest wait [\d.]+ s`)
	page.awaitVerdict("(Healthy|Slowed)") // the freeze is time without a core
	page.await(`!/fake.r|stages|Lost/.test($("#incidents").innerText)`)
	page.await(`titles.length > 0 && !titles.includes("baton · down")`)
}

// pinStream begins a stream that is not resumable, so its gateway cannot send it away.
func pinStream(t *testing.T, url string) (hangUp func()) {
	t.Helper()
	body := fmt.Sprintf(`{"model":"fake","prompt":"stay","stream":true,"ignore_eos":true,"max_tokens":%d}`, endless)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/completions", strings.NewReader(body))
	must(t, err)
	reply, err := http.DefaultClient.Do(request) //nolint:bodyclose // hangUp does
	must(t, err)
	wantIn(t, reply.Status, "200")
	_, err = io.CopyN(io.Discard, reply.Body, 2000) // several tokens
	must(t, err)
	return func() { must(t, reply.Body.Close()) }
}

func TestLivePageOutlastsTheDirectory(t *testing.T) {
	r, page := watchedRig(t, shape{directories: 3, gateways: 2, gatewayFlags: calm})
	r.awaitJuries()
	r.outage(func() {
		wakeFirst := r.freeze("directory/2")
		page.awaitVerdict("Degraded: .*directory/2 is unreachable")
		page.awaitIncident("The directory ran without directory/2")
		wakeSecond := r.freeze("directory/1")
		page.awaitVerdict("Degraded: the directory does not answer gateway/0, which has served without it for .* and may for 5h5")

		// A gateway becomes no guest while a stream has state on a stage with no lease.
		hangUp := pinStream(t, r.cluster.URLs()[0])
		wakeStage := r.freeze(stageName(0, 3), stageName(1, 3))
		time.Sleep(directory.DefaultLease)
		wakeJuror := r.freeze("gateway/1") // so that the leases lapse
		page.awaitVerdict(`Down: the directory does not answer gateway/0[^:]*$`)
		page.awaitVerdict(`Down: [^;]*; directory/1 and directory/2 are unreachable`)
		page.await(`$$("#control .unreachable").length === 3 && $("#control .waiting").innerText.includes("directory/0")`)
		page.fitsEveryScreen("no-quorum")
		page.await(`$$(".cell").length === 8 && /Stages serving\s+unknown/.test($("#figures").innerText)`)
		page.await(`$$(".cell").every((cell) => cell.innerText.startsWith("? live"))`)
		page.awaitIncident("gateway/0 could not reach the directory")

		hangUp()
		wakeStage()
		page.awaitVerdict(`Degraded: the directory does not answer gateway/0/guest-[^;]*; directory/1 and directory/2 are unreachable`)
		completes(t, open(t, newClient(t, r.cluster.URLs()[:1], expectations{}), "by guests", 3), "by guests", 3)
		wakeFirst()
		wakeSecond()
		wakeJuror()
		page.awaitVerdict("Healthy")
	})
}

func TestLivePageShowsBrokenUnreachableAndSlowStages(t *testing.T) {
	page := newTab(t)
	page.MustNavigate(servePage(t, largeFleet{[]roster.Opinion{
		{Replica: 1, State: "broken", Reason: "its engine <i>fails</i>"}, {Replica: 2, State: "unreachable"}, {Replica: 3, State: "slow"},
	}}))
	page.await(`$('.broken[data-name="fake/r1/s0"]') && $('.unreachable[data-name="fake/r2/s0"]') && $('.doubted[data-name="fake/r3/s0"]') &&
		$("#figures").innerText.includes("996 of 999") && $("#exceptions").innerText.includes("slow for gateway/0") &&
		$("#verdict").innerText.includes("fake/r1/s0 on <b>host</b> is broken (its engine <i>fails</i>)")`)
	page.fitsEveryScreen("unusable")
}
