package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
)

// asProgram makes the test binary act as the program, so that a run can start its children.
const asProgram = "PEERS_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	m.Run()
}

func TestEveryPeerGivesTheRightTokens(t *testing.T) {
	t.Setenv(asProgram, "1")
	for name := range peers {
		out, err := self("-json", "-peer", name, "-streams", "3", "-window", "500ms").Output()
		var f figures
		if err != nil || json.Unmarshal(out, &f) != nil || f.Steps == 0 {
			t.Errorf("%s printed %q, with error %v", name, out, err)
		}
	}
}

func TestEveryPeerKeepsToThePace(t *testing.T) {
	t.Setenv(asProgram, "1")
	const leastMicroseconds = stages * 1000
	for name := range peers {
		out, err := self("-json", "-peer", name, "-traffic", "paced", "-delay", "1ms", "-replicas", "1", "-streams", "5", "-window", "500ms").Output()
		var f figures
		if err != nil || json.Unmarshal(out, &f) != nil || f.P50 < leastMicroseconds {
			t.Errorf("%s printed %q, with error %v", name, out, err)
		}
	}
}

func TestVerifyNoticesOneWrongToken(t *testing.T) {
	for _, wrongAt := range []int{-1, generationTokens + 5} {
		d := &driver{run: run{Streams: 1, Replicas: 1, Bytes: smallBytes}, streams: make([]stream, 1)}
		var frame []byte
		d.start(0, func(first []byte) { frame = first })
		var hops [stages]handler
		for stage := range hops {
			hops[stage] = stageSpec{run: d.run, Stage: stage}.handler()
		}
		for n := range 2 * generationTokens {
			for _, hop := range hops {
				frame = hop(frame)
			}
			if n == wrongAt {
				frame[headerBytes]++
			}
			frame = d.turn(frame)
		}
		if d.verify() != (wrongAt < 0) {
			t.Errorf("with a wrong token at %d, verify says %v", wrongAt, d.verify())
		}
	}
}

func TestRatiosUseEachLibrarysBest(t *testing.T) {
	rows := comparison{procs: []int{1}}.denseRows(run{}.dense())
	for i, r := range rows {
		f := figures{Steps: 100, CPU: 8, P50: 300}
		switch {
		case r.Peer == "baton":
			f = figures{Steps: 600, CPU: 1, P50: 330}
		case r.Peer == "tcp":
			f.Steps, f.CPU = 9999, 0.1
		case r.Peer == "nats" && r.procs == 1 && r.Bytes == smallBytes:
			f.Steps, f.CPU = 200, 2
		}
		rows[i].repeats = []figures{{}, f, f}
	}
	want := "64 B steps/s 3.00x; 64 B CPU/step 0.50x; 8 KiB steps/s 6.00x, CPU/step 0.12x; lone token / raw TCP 1.10x"
	if got := denseRatios(rows, denseStreams); !strings.HasSuffix(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
