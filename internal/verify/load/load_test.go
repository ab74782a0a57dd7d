package load

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

const testKey = "secret"

func cheapModel(t *testing.T, work int) model.Model {
	t.Helper()
	m, err := fake.New(fake.Config{Stages: 2, Work: work, StateBytes: 32, ActivationBytes: 32})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// A reply writes the answer to a request whose right tokens are given.
type reply func(w http.ResponseWriter, tokens []model.Token)

func writeTokens(w http.ResponseWriter, tokens []model.Token) {
	for _, token := range tokens {
		fmt.Fprintf(w, "id: c\ndata: {\"id\":\"x\",\"choices\":[{\"token_ids\":[%d],\"finish_reason\":null}]}\n\n", token)
	}
}

func honest(w http.ResponseWriter, tokens []model.Token) {
	writeTokens(w, tokens)
	fmt.Fprint(w, "data: [DONE]\n\n")
}

// configFor starts a gateway that computes each answer afresh. It is honest in the trial request.
func configFor(t *testing.T, key string, answer reply) Config {
	t.Helper()
	return configWithPrompts(t, key, func(w http.ResponseWriter, _, tokens []model.Token) { answer(w, tokens) })
}

func configWithPrompts(t *testing.T, key string, answer func(w http.ResponseWriter, prompt, tokens []model.Token)) Config {
	t.Helper()
	m := cheapModel(t, 1)
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct {
			Prompt    []model.Token
			MaxTokens int `json:"max_tokens"`
		}
		if json.NewDecoder(r.Body).Decode(&body) != nil || r.Header.Get("Authorization") != "Bearer "+testKey {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		tokens, err := model.Run(m, body.Prompt, body.MaxTokens, model.Sampling{})
		if err != nil {
			t.Error(err)
		}
		if requests.Add(1) == 1 {
			honest(w, tokens)
		} else {
			answer(w, body.Prompt, tokens)
		}
	}))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{URLs: []string{server.URL}, APIKey: key, Patience: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	return Config{
		Traffic: Traffic{Trace: []Arrival{{Prompt: 1, Output: 9}, {Prompt: 700, Output: 30}, {At: time.Millisecond, Prompt: 20, Output: 11}}},
		Client:  c, Model: m, Duration: time.Minute, CheckTime: time.Minute, Progress: io.Discard,
	}
}

func mustRun(t *testing.T, config Config) Report {
	t.Helper()
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestEachEndingIsCounted(t *testing.T) {
	for name, c := range map[string]struct {
		reply reply
		want  Outcomes
	}{
		"honest": {honest, Outcomes{Completed: 3}},
		"last token wrong": {func(w http.ResponseWriter, tokens []model.Token) {
			tokens[len(tokens)-1]++
			honest(w, tokens)
		}, Outcomes{Wrong: 3}},
		"token repeated": {func(w http.ResponseWriter, tokens []model.Token) {
			honest(w, slices.Insert(tokens, 3, tokens[3]))
		}, Outcomes{Wrong: 3}},
		"token too many": {func(w http.ResponseWriter, tokens []model.Token) { honest(w, append(tokens, 0)) }, Outcomes{Wrong: 3}},
		"done too soon":  {func(w http.ResponseWriter, tokens []model.Token) { honest(w, tokens[:5]) }, Outcomes{Failed: 3}},
		"error event": {func(w http.ResponseWriter, tokens []model.Token) {
			writeTokens(w, tokens[:5])
			fmt.Fprint(w, "data: {\"error\":{\"code\":\"stalled\",\"message\":\"no progress\"}}\n\n")
		}, Outcomes{Failed: 3}},
		"closed with no ending": {func(http.ResponseWriter, []model.Token) {}, Outcomes{Failed: 3}},
		"server error":          {func(w http.ResponseWriter, _ []model.Token) { w.WriteHeader(http.StatusBadGateway) }, Outcomes{Failed: 3}},
		"refusal":               {func(w http.ResponseWriter, _ []model.Token) { w.WriteHeader(http.StatusTooManyRequests) }, Outcomes{Refused: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, scripted := range []bool{false, true} {
				config := configFor(t, testKey, c.reply)
				config.Scripted = scripted
				report := mustRun(t, config)
				if report.Outcomes != c.want || (report.Err() == nil) != (name == "honest") {
					t.Errorf("scripted %v: got %+v and error %v, want %+v", scripted, report.Outcomes, report.Err(), c.want)
				}
			}
		})
	}
}

func TestWaitsAreTimed(t *testing.T) {
	const pause = 50 * time.Millisecond
	config := configFor(t, testKey, func(w http.ResponseWriter, tokens []model.Token) {
		time.Sleep(pause)
		honest(w, tokens)
	})
	var heard atomic.Int64
	config.OnWait = func(time.Time, time.Duration) { heard.Add(1) }
	r := mustRun(t, config)
	if r.Tokens != 50 || r.CheckedTokens != 50 || r.FirstToken.Count != 3 || r.BetweenTokens.Count != 47 || heard.Load() != 47 || r.FirstToken.P50 < Milliseconds(pause) {
		t.Errorf("OnWait heard %d, and the report is %+v", heard.Load(), r)
	}
}

func TestAWaitThatEndsInAnErrorCounts(t *testing.T) {
	r := mustRun(t, configFor(t, testKey, func(w http.ResponseWriter, tokens []model.Token) {
		writeTokens(w, tokens[:1])
		fmt.Fprint(w, "data: {\"error\":{\"code\":\"stalled\"}}\n\n")
	}))
	if r.Failed != 3 || r.ExtraWait.Count != 3 {
		t.Errorf("got %+v", r)
	}
}

func TestClosedAndOpenLoops(t *testing.T) {
	for _, traffic := range []Traffic{{Streams: 3}, {Rate: 100}} {
		config := configFor(t, testKey, honest)
		traffic.Prompt, traffic.Output, traffic.CancelShare = Lengths{20, 1, 200}, Lengths{10, 1, 50}, 0.3
		config.Traffic, config.Duration = traffic, time.Second
		if r := mustRun(t, config); r.Err() != nil || r.Completed == 0 || r.Cancelled == 0 {
			t.Errorf("%+v: %v", traffic, r)
		}
	}
}

func TestMistakesStopTheRunAtOnce(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"HTTP 401":         func(c *Config) { *c = configFor(t, "other", honest) },
		"model flags":      func(c *Config) { c.Model = cheapModel(t, 2) },
		"exactly one":      func(c *Config) { c.Streams = 1 },
		"model's limit":    func(c *Config) { c.Trace[0].Prompt = 200_000 },
		"retries is -1":    func(c *Config) { c.Retries = -1 },
		"takes no turns":   func(c *Config) { c.Chat = &Chat{} },
		"hash_ids":         func(c *Config) { c.Scripted, c.Trace[0].Blocks = true, []uint64{1} },
		"longer than":      func(c *Config) { c.Ramp = c.Duration },
		"rate is NaN":      func(c *Config) { c.Traffic = Traffic{Rate: math.NaN()} },
		"must be at least": func(c *Config) { c.Traffic = Traffic{Streams: 1} },
	} {
		config := configFor(t, testKey, honest)
		spoil(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestRateRampsUp(t *testing.T) {
	traffic := Traffic{Rate: 1000, Ramp: 10 * time.Second}
	var counts [2]float64
	traffic.arrivals(rand.New(rand.NewPCG(1, 1)), func(a Arrival) bool {
		if a.At >= 2*traffic.Ramp {
			return false
		}
		counts[a.At/traffic.Ramp]++
		return true
	})
	if math.Abs(counts[0]-5000) > 300 || math.Abs(counts[1]-10000) > 400 {
		t.Errorf("%v arrivals in the ramp and as long after it, want about 5000 and 10000", counts)
	}
}

func TestPercentiles(t *testing.T) {
	var h histogram
	for ms := range 1000 {
		h.add(time.Duration(ms+1) * time.Millisecond)
	}
	if w := h.summary(); w.P50 < 500 || w.P50 > 506 || w.P99 < 990 || w.Max != 1000 || w.P999 > w.Max {
		t.Errorf("1 to 1000 ms gave %v", w)
	}
}
