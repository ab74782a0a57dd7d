package e2e

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/dashboard"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/transport/tcp"
)

// tab is a page in a real browser.
type tab struct {
	*rod.Page
	t *testing.T
}

// needBrowser returns the browser's program, or skips the test.
func needBrowser(t *testing.T) string {
	t.Helper()
	program, found := launcher.LookPath()
	if !found {
		t.Skip("this test needs Chromium or Chrome")
	}
	return program
}

// newTab begins a test.
func newTab(t *testing.T) tab {
	t.Helper()
	needBrowser(t)
	begin(t)
	return openTab(t)
}

func openTab(t *testing.T) tab {
	t.Helper()
	starter := launcher.New().Bin(needBrowser(t)).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-component-update").Set("disable-quic")
	url, err := starter.Launch()
	must(t, err)
	t.Cleanup(func() {
		starter.Kill()
		starter.Cleanup()
	})
	browser := rod.New().ControlURL(url).Timeout(3 * patience).WithPanic(func(failure any) { t.Fatal(failure) })
	page := browser.MustConnect().MustPage().MustSetViewport(1360, 800, 1, false)
	page.MustEvalOnNewDocument(`window.troubles = [];
		for (const kind of ["error", "unhandledrejection", "securitypolicyviolation"]) addEventListener(kind, (e) => troubles.push(kind + " " + e.message))`)
	return tab{page, t}
}

// await waits until a JavaScript condition holds. In it, $ finds one element and $$ all.
func (p tab) await(condition string) {
	p.t.Helper()
	eventually(p.t, func() error {
		result, err := p.Eval(`() => {
			const $ = (s) => document.querySelector(s), $$ = (s) => [...document.querySelectorAll(s)];
			return Boolean(` + condition + `) && troubles.length === 0 || troubles.join() + " " + document.body.innerText }`)
		if err == nil && result.Value.Val() != true {
			err = fmt.Errorf("%s does not hold on this page: %.2000s", condition, result.Value.Str())
		}
		return err
	})
}

// press clicks a control that can be seen, wherever it is by then. A click at its last position would miss
// if a finding had just come or gone above it, as they do on a busy machine.
func (p tab) press(selector string) {
	p.t.Helper()
	p.await(fmt.Sprintf(`$(%q)?.checkVisibility() && !$(%[1]q).disabled && ($(%[1]q).click(), true)`, selector))
}

// fitsEveryScreen checks that nothing is cut off, at the widths of a phone, a tablet and a laptop.
// With PAGE_PICTURES set to a folder, it leaves a picture of each there.
func (p tab) fitsEveryScreen(name string) {
	p.t.Helper()
	for _, width := range []int{390, 1024, 1360} {
		p.MustSetViewport(width, 800, 1, false)
		p.await(`document.documentElement.scrollWidth <= innerWidth &&
			$$("#waits text").every((label) => label.getBoundingClientRect().right <= $("#waits").getBoundingClientRect().right) &&
			$("#waits .promise").getBoundingClientRect().width > $("#waits").clientWidth - 70 &&
			$$(".panel, .cell, .cell *, .chip, dd, #verdict, #incidents, pre").every((e) => e.scrollWidth <= e.clientWidth + 1)`)
		if folder := os.Getenv("PAGE_PICTURES"); folder != "" {
			p.MustScreenshotFullPage(filepath.Join(folder, fmt.Sprintf("%s-%d.png", name, width)))
		}
	}
}

func TestLivePageFollowsAPromptThroughAKill(t *testing.T) {
	page := newTab(t)
	d, cluster := up(t, t.TempDir(), "--replicas=3", "--no-restart", calm[0])
	url, token := livePage(d)

	page.MustNavigate(url)
	page.await(`$("#sign-in").checkVisibility() && !$(".cell")`)
	page.MustElement("#token").MustInput("a guess")
	page.MustElement("#sign-in button").MustClick()
	page.await(`$("#problem").innerText.includes("not this cluster") && !$(".cell")`)
	page.MustNavigate(url + "/#token=" + token)
	page.await(`$$(".cell.serving").length === 12 && location.hash === "" && $("#problem").hidden`)

	const prompt = `<img src=x onerror=alert(1)> &amp; 世界`
	page.MustElement("#prompt").MustSelectAllText().MustInput(prompt)
	page.MustElement("#length").MustSelectAllText().MustInput(fmt.Sprint(endless))
	page.press("#send")
	page.await(`$$(".cell[data-routed]").length === 4 && $(".series.mean").getAttribute("d")`)
	victim := cluster.awaitState(page.MustElement("#route .chip:nth-child(3)").MustText(), status.Serving)
	page.await(fmt.Sprintf(`$('[data-name=%q]').innerText.includes("pid %d epoch %d")`, victim.Name, victim.PID, victim.Epoch))
	must(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	page.await(fmt.Sprintf(`$('.gone[data-name=%q]:not([data-routed])') && $$(".cell[data-routed]").length === 4 && $(".incident") &&
		$("#incidents").innerText.includes(%[1]q) && $("#answer mark").innerText.includes(%[1]q)`, victim.Name))
	page.press("#send")
	page.await(`$("#outcome").innerText === "stopped" && $("#control").innerText.includes("0 generations")`)

	page.MustElement("#length").MustSelectAllText().MustInput("3")
	page.press("#send")
	page.await(fmt.Sprintf(`$("#outcome").innerText === "completed, 3 tokens" && /^( [a-z]{5}){3}$/.test($("#answer").textContent.replace(%q, ""))`, prompt))
	cluster.run(strings.Fields(page.MustElement("#completion").MustText())[1:]...)
	page.MustElement("#length").MustSelectAllText().MustInput("9999999")
	page.press("#send")
	page.await(`$("#outcome").innerText.includes("exceed the model")`)

	page.MustElement("#length").MustSelectAllText().MustInput(fmt.Sprint(endless))
	page.press("#send")
	page.await(`/^[1-9]\d+ tokens/.test($("#outcome").innerText)`)
	for replica := range 3 { // with no stage 0 left, the wait must show though it never ends
		must(t, syscall.Kill(cluster.awaitState(stageName(replica, 0), status.Serving).PID, syscall.SIGKILL))
	}
	page.await(`$$(".worrying").some((figure) => figure.innerText.includes("Longest wait"))`)

	d.signal(syscall.SIGTERM)
	page.await(`$("#verdict.unknown").innerText.includes("no news")`)
}

// largeFleet is a directory with 250 replicas, in which one name is free and one holder is draining.
type largeFleet struct {
	opinions []roster.Opinion // of its one gateway
}

func (largeFleet) Members(context.Context) ([]etcd.MemberStatus, error) { return nil, nil }

func (f largeFleet) List(context.Context, string) (entries []directory.Entry, _ error) {
	for i := range 250 * stages {
		info := roster.Info{Role: roster.Stage, Replica: i / stages, Stage: i % stages, Host: "<b>host</b>", PID: i, Draining: i == 501}
		if i != 77 {
			record := directory.Record{Name: stageName(info.Replica, info.Stage), Meta: info.Encode()}
			entries = append(entries, directory.Entry{Record: record, Load: i % 50})
		}
	}
	gateway := roster.Info{Role: roster.Gateway, Stages: stages, Opinions: roster.PackOpinions(f.opinions, stages)}
	entries = append(entries, directory.Entry{Record: directory.Record{Name: "gateway/0", Meta: gateway.Encode()}})
	return entries, nil
}

// servePage serves the live page of a directory, and returns its link.
func servePage(t *testing.T, source status.Source) string {
	t.Helper()
	link, _ := serveDashboard(t, source)
	return link
}

func serveDashboard(t *testing.T, source status.Source) (link string, board *dashboard.Dashboard) {
	t.Helper()
	dir := t.TempDir()
	node := baton.Node{Directory: memory.New(time.Minute), Transport: tcp.New(tcp.Config{}), Logger: slog.New(slog.DiscardHandler)}
	gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: node, Model: fakeModel})
	must(t, err)
	t.Cleanup(gateway.Close)
	board = dashboard.New()
	data := board.Start(t.Context(), dashboard.Config{Gateway: gateway, Node: node, Status: source, Waits: &metrics.Waits{}, Dir: dir})
	t.Cleanup(board.Leave)
	server := httptest.NewServer(operator.Handler(operator.Config{Token: "secret", Page: dashboard.Files(), PageData: data}))
	t.Cleanup(server.Close)
	return server.URL + "/#token=secret", board
}

func TestLivePageFitsAThousandStagesOnOneScreen(t *testing.T) {
	page := newTab(t)
	page.MustNavigate(servePage(t, largeFleet{}))
	page.await(`$$(".cell").length === 1000 && $("#figures").innerText.includes("998 of 999") &&
		$$(".cell").map((cell) => cell.getBoundingClientRect()).every((box) => box.width >= 10 && box.bottom < innerHeight && box.right < innerWidth)`)
	page.await(`$$("#exceptions li").length === 1 && $("#exceptions").innerText.includes("r125/s1 draining") && $('.vacant[data-name="fake/r19/s1"]')`)
	page.MustElement(`[data-name="fake/r200/s3"]`).MustHover()
	page.await(`$("#detail").innerText === "fake/r200/s3 serving · 3 generations · epoch 0 · <b>host</b>, pid 803"`)
	page.fitsEveryScreen("thousand")
}

func TestAnotherWebPageCannotUseTheLivePage(t *testing.T) {
	page, link := newTab(t), servePage(t, largeFleet{})
	page.MustNavigate(link)
	page.await(`$(".cell")`)

	// Another port of the same host is the closest that another page can get: cookies would reach it.
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<!doctype html><body>")
	}))
	defer other.Close()
	page.MustNavigate(other.URL).MustWaitLoad()
	page.MustEval(`async (link) => {
		window.read = await fetch(new URL("live/state", link), { credentials: "include" }).then(() => true, () => false);
		await new Promise((onload) => document.body.append(Object.assign(document.createElement("iframe"), { src: link, onload })));
	}`, link)
	page.await(`!read && sessionStorage.length === 0 && document.cookie === ""`)
	if framed := page.MustElement("iframe").MustFrame().MustEval(`() => document.title`).Str(); strings.HasPrefix(framed, "baton") {
		t.Errorf("another page has framed %q", framed)
	}
}

func TestCordonsHideNoFaultFromALargeFleetsList(t *testing.T) {
	page, store := newTab(t), memory.New(time.Hour)
	_, err := control.Update(t.Context(), store, control.Controls{}, func(controls *control.Controls) error {
		controls.Cordons = []control.Place{{Host: "<b>host</b>"}}
		return nil
	})
	must(t, err)
	page.MustNavigate(servePage(t, struct {
		largeFleet
		directory.ControlStore
	}{largeFleet{[]roster.Opinion{{Replica: 249, Stage: 3, State: "unreachable"}}}, store}))
	page.await(`$$(".cell.cordoned").length > 900 && $("#exceptions li").innerText.startsWith("fake/r249/s3 unreachable")`)
}
