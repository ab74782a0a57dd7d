package holder

import (
	"math"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/internal/wire"
)

func TestCPUMeterTellsLastingShortagesFromStalls(t *testing.T) {
	type sample struct{ elapsed, ran, queued, late int } // in milliseconds, with two waits
	calm, squeezed, stolen := sample{40, 24, 2, 0}, sample{40, 8, 32, 30}, sample{40, 8, 0, 30}
	for name, test := range map[string]struct {
		samples []sample
		want    wire.CPU
		wait    time.Duration
	}{
		"calm":                        {[]sample{calm, calm, calm}, wire.CPU{Used: 0.6, Waited: 0.05}, time.Millisecond},
		"a hog has just begun":        {[]sample{calm, squeezed, squeezed}, wire.CPU{Used: 0.33, Waited: 0.55}, 16 * time.Millisecond},
		"a hog goes on":               {[]sample{calm, squeezed, squeezed, squeezed}, wire.CPU{Used: 0.2, Waited: 0.8, Queued: true}, 16 * time.Millisecond},
		"a hog has just ended":        {[]sample{squeezed, squeezed, squeezed, calm}, wire.CPU{Used: 0.33, Waited: 0.55}, time.Millisecond},
		"time is stolen":              {[]sample{stolen, stolen, stolen}, wire.CPU{Used: 0.2, Waited: 0.55, Stopped: true, Stalled: true}, 11 * time.Millisecond},
		"one long stall":              {[]sample{calm, calm, {1000, 10, 0, 990}}, wire.CPU{Used: 0.4, Waited: 0.36, Stalled: true}, sampleTime},
		"long calls make timers late": {[]sample{{40, 40, 0, 35}, {40, 40, 0, 35}, {40, 40, 0, 35}}, wire.CPU{Used: 1}, 0},
	} {
		var m cpuMeter
		var now clock.Time
		var wait time.Duration
		for _, s := range test.samples {
			total := m.total
			total.Ran += time.Duration(s.ran) * time.Millisecond
			total.Queued += time.Duration(s.queued) * time.Millisecond
			total.Waits += 2
			now += time.Duration(s.elapsed) * time.Millisecond
			m.late = time.Duration(s.late) * time.Millisecond
			wait = m.sample(total, now)
		}
		got := m.reading()
		got.Used, got.Waited = math.Round(100*got.Used)/100, math.Round(100*got.Waited)/100
		if got != test.want || wait != test.wait {
			t.Errorf("%s: got %+v and a wait of %v, want %+v and %v", name, got, wait, test.want, test.wait)
		}
	}
}

func TestAnIdleHolderDoesNotAddToAShortageThatItReports(t *testing.T) {
	now, idle := time.Second, time.Hour
	h := &Holder{reports: newReports(), tickedAt: now, config: Config{
		Cores: 2, CPUTimes: func() cputime.Times { return cputime.Times{} }, IdleTime: func() time.Duration { return idle },
	}}
	h.cpu.shortAt, h.cpu.sampledAt = now, now
	run := func(length, idleCores time.Duration) (wakes int) {
		for end := now + length; now < end; wakes++ {
			idle += idleCores * (h.canaryAt() - now)
			now = h.canaryAt()
			h.measureCPU(now)
			h.tickedAt = now
		}
		return wakes
	}
	run(200*time.Millisecond, 0)
	if wakes := run(10*time.Second, 0); wakes > 40 || !h.cpu.reading().Queued {
		t.Errorf("on a full machine it woke %d times in 10 s, and reads %+v", wakes, h.cpu.reading())
	}
	if run(250*time.Millisecond, 2); h.cpu.reading().Short() {
		t.Error("it has not seen the shortage end")
	}
}

func TestOnlyTimeThatIsWithheldStartsTheCanary(t *testing.T) {
	const late = 8 * time.Millisecond
	for ran, want := range map[time.Duration]bool{late / 2: true, late: false} {
		h := Holder{cpu: cpuMeter{late: late}}
		h.cpu.sample(cputime.Times{Ran: ran}, sampleTime)
		if got := h.canaryAt() != clock.Never; got != want {
			t.Errorf("a timer was %v late, and the process ran for %v: got %v", late, ran, got)
		}
	}
}

func TestAnEnginesShareOfCPULeavesIdleTimeOut(t *testing.T) {
	var m cpuMeter
	var total cputime.Times
	var busy, now time.Duration
	pass := func(worked, ran time.Duration) {
		busy, total.Ran, now = busy+worked, total.Ran+ran, now+time.Second
		m.sampleEngine(total, busy)
		m.sample(total, now)
	}
	pass(time.Second, 250*time.Millisecond)
	for range 1000 {
		pass(0, 10*time.Millisecond)
	}
	if got := m.reading().EnginePercent; got != 25 {
		t.Errorf("got %d%%, want 25%%", got)
	}
}
