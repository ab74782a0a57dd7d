package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/status"
)

func TestLivePageRecordsALoneGatewaysCrashAndNotItsDrain(t *testing.T) {
	r, page := watchedRig(t, shape{gatewayFlags: calm})
	r.run("drain", "gateway/0")
	r.awaitState("gateway/0", status.Gone)
	r.start("gateway/0")
	c := newClient(t, r.cluster.URLs(), expectations{})
	for i := range 3 {
		open(t, c, fmt.Sprint("cut short ", i), endless)
	}
	r.awaitFile("live-*.pulse", `"streams":3`)
	r.kill("gateway/0")
	page.awaitVerdict("Unknown")
	r.start("gateway/0")
	page.awaitIncident("Lost gateway/0 on rack-7.*3 streams cut")
	page.await(`$("#incidents").innerText.match(/Lost/g).length === 1`)
	page.fitsEveryScreen("lone-crash")
}

func TestLivePageKeepsOverlappingIncidentsApart(t *testing.T) {
	page := newTab(t)
	link, board := serveDashboard(t, largeFleet{})
	now := time.Now()
	crash := baton.Move{From: baton.Placement{Name: "<i>a</i>"}, Reason: "it exited", At: now}
	rebalancing := baton.Move{From: baton.Placement{Name: "b"}, Reason: "rebalancing", At: now}
	for _, move := range []baton.Move{crash, rebalancing, rebalancing} {
		board.AddMove(move)
	}
	board.AddRecovery(baton.Recovery{Moves: []baton.Move{rebalancing}, Wait: 30 * time.Millisecond})
	board.AddRecovery(baton.Recovery{Moves: []baton.Move{crash, rebalancing}, Wait: 11800 * time.Millisecond, Failed: true})
	page.MustNavigate(link)
	page.awaitIncident("Failover from <i>a</i>.*longest wait 11.8 s · 1 request failed")
	page.awaitIncident("Rebalancing.*2 moves · longest wait 30 ms · none failed")
}

func TestLivePageKeepsACrashApartFromAnEarlierHiccup(t *testing.T) {
	r, page := watchedRig(t, shape{nodeFlags: []string{"--lease=8s"}, gatewayFlags: []string{"--permit=1s"}})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "a hiccup", endless)
	victim := r.busy(2).Name
	wake := r.freeze(victim)
	page.awaitIncident("Failover from " + victim + `.*noticed after \d.*fenced after \d.*taken over after \d.*of 1 stream, half had a token after \d.* all after \d`)
	wake()
	stream.Close()
	page.await(`$("#control").innerText.includes("0 generations")`)
	r.awaitFile("live-*.json", "backAt")
	r.kill(victim)
	page.awaitIncident("Lost " + victim + ` on rack-7: it exited\s+no stream was moved`)
	page.awaitIncident("Failover from " + victim + " on rack-7: it stopped answering.*1 move")
	page.await(`$$("#incidents li.gone time").map((time) => time.innerText).reduce((crash, hiccup) => crash !== hiccup)`)
	page.fitsEveryScreen("hiccup")
}

func TestLivePageLinksToAnotherGatewayWithItsToken(t *testing.T) {
	r, page := watchedRig(t, shape{gateways: 2, gatewayFlags: calm})
	r.kill("gateway/0")
	page.awaitVerdict("Unknown: .*the links below")
	page.await(`!document.body.innerHTML.includes(sessionStorage.getItem("baton-operator-token"))`)
	page.MustElementR("#control a", "gateway/1").MustClick()
	page.await(`$("#subject").innerText.includes("seen from gateway/1") && $("#sign-in").hidden && location.hash === ""`)
}

func TestLivePageLooksUpItsOwnLabelAndHasOneTimeZone(t *testing.T) {
	r, page := watchedRig(t, shape{gatewayFlags: calm})
	must(t, proto.EmulationSetTimezoneOverride{TimezoneID: "Pacific/Marquesas"}.Call(page))
	zone := time.FixedZone("", -(9*60+30)*60)
	began := time.Now().In(zone).Truncate(time.Second)
	page.MustElement("#length").MustSelectAllText().MustInput("3")
	page.press("#send")
	page.await(`$("#outcome").innerText === "completed, 3 tokens" && $("#subject").innerText.includes("Pacific/Marquesas")`)
	page.lookUp(page.MustElement("#completion").MustText())
	page.await(`$("#story").innerText.includes("completed after 3 tokens")`)
	r.kill(stageName(0, 0))
	page.awaitIncident("Lost")

	text, _, _ := strings.Cut(page.MustElement("#story").MustText(), "  accepted")
	accepted, err := time.ParseInLocation(time.DateTime, text, zone)
	must(t, err)
	if accepted.Before(began) || accepted.After(time.Now()) {
		t.Errorf("a request sent at %v was accepted at %s", began, text)
	}
	lost, shown := page.MustElement("#incidents time").MustText(), false
	for at := began; at.Before(time.Now()); at = at.Add(time.Second) {
		shown = shown || strings.HasSuffix(lost, at.Format(time.TimeOnly))
	}
	if !shown {
		t.Errorf("a stage killed after %v was lost at %s", began, lost)
	}
	page.fitsEveryScreen("zone")
}

func TestLivePageListsCrashesInAnOutageAsTheyHappen(t *testing.T) {
	r, page := watchedRig(t, shape{directories: 1, gatewayFlags: calm})
	awaitLosses := func(name string, count int) {
		page.await(fmt.Sprintf(`$$("#incidents li").filter((row) => row.innerText.includes("Lost %s on rack-7")).length === %d`, name, count))
	}
	victim := stageName(0, 1)
	r.awaitJuries()
	time.Sleep(3 * time.Second) // a gateway saves its view every two
	r.outage(func() {
		r.kill("directory/0", victim)
		page.awaitIncident("Lost " + victim + " on rack-7: it exited")
		r.start(victim)
		page.await(`$('.serving[data-name="fake/r0/s1"]')?.innerText.includes("guest")`)
		time.Sleep(2 * time.Second) // or the two would be one incident
		r.kill(victim)
		awaitLosses(victim, 2)
		for crashes := 1; crashes <= 2; crashes++ {
			time.Sleep(time.Second) // with its restart, that keeps two crashes apart
			r.awaitSaved(2, crashes-1)
			r.kill("gateway/0")
			page.awaitVerdict("Unknown")
			r.start("gateway/0")
			awaitLosses("gateway/0", crashes)
			awaitLosses(victim, 2)
		}
		r.start("directory/0", victim)
		page.awaitVerdict("Healthy")
		awaitLosses("gateway/0", 2)
		awaitLosses(victim, 2)
	})
}

// awaitSaved waits until a running gateway has its pulse, and some file has so many losses of stages and of gateways.
func (r *rig) awaitSaved(stages, gateways int) {
	r.t.Helper()
	r.awaitFile("live-*.pulse", "gateway/0")
	eventually(r.t, func() error {
		files, _ := filepath.Glob(filepath.Join(r.dir, "history", "live-*.json"))
		for _, file := range files {
			if text := readText(r.t, file); strings.Count(text, "stage-lost") >= stages && strings.Count(text, "gateway-lost") >= gateways {
				return nil
			}
		}
		return fmt.Errorf("the losses are in none of %v", files)
	})
}
