package dashboard

import (
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

func TestAGatewayHearsFromThoseWithAPageAndBlamesNoneWithout(t *testing.T) {
	model, err := fake.New(fake.Defaults())
	if err != nil {
		t.Fatal(err)
	}
	node := baton.Node{Directory: memory.New(time.Minute), Transport: tcp.New(tcp.Config{}), Logger: slog.New(slog.DiscardHandler)}
	asker, teller := New(), New()
	var gateways []*baton.Gateway
	for index, onNews := range []func(string) ([]byte, error){asker.News, teller.News, nil} {
		gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: node, Model: model, Index: index, OnNews: onNews})
		if err != nil {
			t.Fatal(err)
		}
		defer gateway.Close()
		gateways = append(gateways, gateway)
		record, _ := node.Directory.Lookup(t.Context(), gateway.Name())
		asker.apply([]directory.Change{{Record: record}})
	}
	asker.config = Config{Gateway: gateways[0], Node: node}
	teller.sampler.condition.Exposed = 7
	teller.AddMove(baton.Move{At: time.Now(), From: baton.Placement{Name: "fake/r0/s0"}, Reason: "it exited"})
	teller.recorder.Charge("gateway/1", chronicle.Interval{To: time.Now()})

	conditions := asker.askAll(t.Context())
	if told, bare := conditions["gateway/1"], conditions["gateway/2"]; told == nil || told.Exposed != 7 || bare == nil || !bare.Unknown {
		t.Errorf("the gateway with a page is %+v, and the one without is %+v", told, bare)
	}
	if incidents := asker.chronicle.Incidents(); len(incidents) != 1 || incidents[0].Title != "Failover from fake/r0/s0" {
		t.Errorf("the incidents are %+v", incidents)
	}
	teller.config.Gateway = gateways[1]
	teller.started.Store(true)
	now := time.Now().UnixMilli()
	teller.chronicle.Merge(chronicle.Excerpt{Events: []chronicle.Event{
		{Gateway: "gateway/1", Kind: chronicle.Overload, Began: now, Ended: now}, {Gateway: "gateway/7", Kind: chronicle.Pause, Began: now, Ended: now},
	}}, time.Now())
	for i, full := range []bool{false, true} {
		asker.ask(t.Context(), *asker.view.listings["gateway/1"], full)
		if incidents := asker.chronicle.Incidents(); len(incidents) != 2+i {
			t.Errorf("after a question for all (%t), the incidents are %+v", full, incidents)
		}
	}
	gateways[1].Close()
	if told := asker.askAll(t.Context())["gateway/1"]; told != nil {
		t.Errorf("a stopped gateway is %+v", told)
	}
}

func TestAGatewaysCrashInAnOutageIsDatedByItsSilence(t *testing.T) {
	store := memory.New(time.Minute)
	var pages []*Dashboard
	var records []directory.Record
	for index := range 3 {
		pages = append(pages, pageAtHost(t, store, index))
		record, err := store.Lookup(t.Context(), pages[index].config.Gateway.Name())
		must(t, err)
		records = append(records, record)
		pages[0].apply([]directory.Change{{Record: record}})
	}
	survivor := pages[0]
	pages[1].config.Gateway.Close()
	pages[2].config.Gateway.Close()
	survivor.callRing(t.Context(), true)
	noticed := time.Now().UnixMilli()
	time.Sleep(2 * time.Millisecond) // so that the directory's word has another time
	survivor.callRing(t.Context(), false)
	survivor.apply([]directory.Change{{Record: records[2], Gone: true}})
	for giveUp := time.Now().Add(time.Minute); len(survivor.chronicle.Incidents()) == 0 && time.Now().Before(giveUp); time.Sleep(time.Millisecond) {
		survivor.recorder.Publish("gateway/0", time.Now())
	}
	if got := survivor.chronicle.Incidents(); len(got) != 1 || got[0].At > noticed {
		t.Errorf("it was silent by %d, and the incidents are %+v", noticed, got)
	}
}

func TestAGatewayThatServesOnWithoutItsNameIsNotLost(t *testing.T) {
	store := memory.New(time.Minute)
	observer, other := pageAtHost(t, store, 0), pageAtHost(t, store, 1)
	record, err := store.Lookup(t.Context(), other.config.Gateway.Name())
	must(t, err)
	incidentsAfterItsLoss := func() []chronicle.Incident {
		observer.recordGatewayLoss(chronicle.Tenant{Subject: chronicle.Subject{Name: record.Name}, Role: roster.Gateway}, directory.Entry{Record: record}, time.Now())
		observer.recorder.Publish("gateway/0", time.Now())
		return observer.chronicle.Incidents()
	}
	if got := incidentsAfterItsLoss(); len(got) > 0 {
		t.Errorf("it answers, and the incidents are %+v", got)
	}
	other.config.Gateway.Close()
	if got := incidentsAfterItsLoss(); len(got) != 1 {
		t.Errorf("it has ended, and the incidents are %+v", got)
	}
}

func TestAGatewayThatAnswersUnderTwoNamesCountsOnce(t *testing.T) {
	guest := &condition{Name: "gateway/0/guest-01", Seconds: []second{{Tokens: 5}}}
	var s state
	if s.addConditions(map[string]*condition{"gateway/0": guest, guest.Name: guest}); s.TokensPerSecond != 5 {
		t.Errorf("%d tokens a second, want 5", s.TokensPerSecond)
	}
}
