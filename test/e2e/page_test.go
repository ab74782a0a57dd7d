package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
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
	"fernhollow.example/baton/internal/observe/dashboard"
	"fernhollow.example/baton/internal/observe/metrics"
	"fernhollow.example/baton/internal/observe/operator"
	"fernhollow.example/baton/internal/observe/status"
	"fernhollow.example/baton/internal/protocol/roster"
)

// tab is a page in a real browser.
type tab struct {
	*rod.Page
	t *testing.T
}

func newTab(t *testing.T) tab {
	t.Helper()
	program, found := launcher.LookPath()
	if !found {
		t.Skip("this test needs Chromium or Chrome")
	}
	begin(t)
	starter := launcher.New().Bin(program).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-component-update").Set("disable-quic")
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
	page.MustElement("#send").MustClick()
	page.await(`$$(".cell[data-routed]").length === 4 && $(".series.mean").getAttribute("d")`)
	victim := cluster.awaitState(page.MustElement("#route .chip:nth-child(3)").MustText(), status.Serving)
	page.await(fmt.Sprintf(`$('[data-name=%q]').innerText.includes("pid %d · epoch %d")`, victim.Name, victim.PID, victim.Epoch))
	must(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	page.await(fmt.Sprintf(`$('.gone[data-name=%q]:not([data-routed])') && $$(".cell[data-routed]").length === 4 && $(".failover") &&
		$("#moves").innerText.includes(%[1]q) && $("#answer mark").innerText.includes(%[1]q)`, victim.Name))
	page.MustElement("#send").MustClick()
	page.await(`$("#outcome").innerText === "stopped" && $("#control").innerText.includes("0 generations")`)

	page.MustElement("#length").MustSelectAllText().MustInput("3")
	page.MustElement("#send").MustClick()
	page.await(fmt.Sprintf(`$("#outcome").innerText === "completed, 3 tokens" && /^( [a-z]{5}){3}$/.test($("#answer").textContent.replace(%q, ""))`, prompt))
	cluster.run(strings.Fields(page.MustElement("#completion").MustText())[1:]...)
	page.MustElement("#length").MustSelectAllText().MustInput("9999999")
	page.MustElement("#send").MustClick()
	page.await(`$("#outcome").innerText.includes("exceed the model")`)

	page.MustElement("#length").MustSelectAllText().MustInput(fmt.Sprint(endless))
	page.MustElement("#send").MustClick()
	page.await(`/^[1-9]\d+ tokens/.test($("#outcome").innerText)`)
	for replica := range 3 { // with no stage 0 left, the wait must show though it never ends
		must(t, syscall.Kill(cluster.awaitState(stageName(replica, 0), status.Serving).PID, syscall.SIGKILL))
	}
	page.await(`$$(".worrying").some((figure) => figure.innerText.includes("Longest wait"))`)

	d.signal(syscall.SIGTERM)
	page.await(`$("#problem").innerText.includes("No news")`)
}

// largeFleet is a directory with 250 replicas, in which one name is free and one holder is draining.
type largeFleet struct{}

func (largeFleet) Members(context.Context) ([]etcd.MemberStatus, error) { return nil, nil }

func (largeFleet) List(context.Context, string) (entries []directory.Entry, _ error) {
	for i := range 250 * stages {
		info := roster.Info{Role: roster.Stage, Replica: i / stages, Stage: i % stages, Host: "<b>host</b>", PID: i, Draining: i == 501}
		if i != 77 {
			record := directory.Record{Name: stageName(info.Replica, info.Stage), Meta: info.Encode()}
			entries = append(entries, directory.Entry{Record: record, Load: i % 50})
		}
	}
	return entries, nil
}

// servePage serves the live page of a large fleet, and returns its link.
func servePage(t *testing.T) string {
	t.Helper()
	gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: baton.Node{Directory: memory.New(time.Minute)}, Model: fakeModel})
	must(t, err)
	t.Cleanup(gateway.Close)
	data := dashboard.Data(t.Context(), dashboard.Config{Gateway: gateway, Directory: largeFleet{}, Waits: &metrics.Waits{}, Moves: &dashboard.Moves{}})
	server := httptest.NewServer(operator.Handler(operator.Config{Token: "secret", Page: dashboard.Files(), PageData: data}))
	t.Cleanup(server.Close)
	return server.URL + "/#token=secret"
}

func TestLivePageFitsAThousandStagesOnOneScreen(t *testing.T) {
	page := newTab(t)
	page.MustNavigate(servePage(t))
	page.await(`$$(".cell").length === 1000 && $("#figures").innerText.includes("998 of 1,000") &&
		$$(".cell").map((cell) => cell.getBoundingClientRect()).every((box) => box.width >= 10 && box.bottom < innerHeight && box.right < innerWidth)`)
	page.await(`$$("#exceptions li").length === 2 && $("#exceptions").innerText.match(/r19.s1 no process[^]*r125.s1 draining/)`)
	page.MustElement(`[data-name="fake/r200/s3"]`).MustHover()
	page.await(`$("#detail").innerText === "fake/r200/s3 serving · 3 generations · epoch 0 · <b>host</b>, pid 803"`)
}

func TestAnotherWebPageCannotUseTheLivePage(t *testing.T) {
	page, link := newTab(t), servePage(t)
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
