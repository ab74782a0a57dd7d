package gguf

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/verify/audit"
)

// chats are long, so that a fault early in one finds it running.
var chats = []string{
	`"temperature":0,"ignore_eos":true,"max_tokens":600`,
	`"seed":1,"ignore_eos":true,"max_tokens":600,"top_p":0.9,"frequency_penalty":0.5,"repetition_penalty":1.1,"logprobs":true,"top_logprobs":2`,
	`"seed":2,"response_format":{"type":"json_schema","json_schema":{"name":"ages","schema":{"type":"array","minItems":150,"maxItems":150,` +
		`"items":{"type":"integer","minimum":10,"maximum":99}}}}`,
	`"seed":3,"tool_choice":{"type":"function","function":{"name":"save"}},"tools":[{"type":"function","function":{"name":"save","parameters":` +
		`{"type":"object","required":["ages"],"additionalProperties":false,"properties":{"ages":{"type":"array","minItems":150,"maxItems":150,` +
		`"items":{"type":"integer","minimum":10,"maximum":99}}}}}}]`,
}

type answer struct{ text, call, arguments, logprobs, finish string }

// ask streams a chat, and calls each after every event.
func ask(ctx context.Context, url, fields string, each func(events int)) (a answer, err error) {
	body := `{"model":"tiny","stream":true,"messages":[{"role":"user","content":"the ages"}],` + fields + `}`
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return a, fmt.Errorf("%s: %s", response.Status, text)
	}
	for lines, events := bufio.NewScanner(response.Body), 0; lines.Scan(); {
		data, isData := strings.CutPrefix(lines.Text(), "data: ")
		if data == "[DONE]" {
			return a, nil
		} else if !isData {
			continue
		}
		var event struct {
			Choices []struct {
				Delta struct {
					Content string
					Calls   []struct {
						Function struct{ Name, Arguments string }
					} `json:"tool_calls"`
				}
				Logprobs json.RawMessage
				Finish   string `json:"finish_reason"`
			}
		}
		if json.Unmarshal([]byte(data), &event) != nil || len(event.Choices) != 1 {
			return a, fmt.Errorf("the stream has %s", data)
		}
		choice := event.Choices[0]
		a.text, a.logprobs, a.finish = a.text+choice.Delta.Content, a.logprobs+string(choice.Logprobs), choice.Finish
		for _, call := range choice.Delta.Calls {
			a.call, a.arguments = a.call+call.Function.Name, a.arguments+call.Function.Arguments
		}
		events++
		each(events)
	}
	return a, errors.New("the stream was cut")
}

// startCluster runs the program that `make gguf` has built, with two replicas of two stages.
func startCluster(t *testing.T, standby string) (running *cluster.Cluster, records string) {
	dir := t.TempDir()
	program, err := filepath.Abs("../bin/baton-gguf")
	must(t, err)
	records = filepath.Join(dir, "audit")
	flags := []string{"--model", chatModel(t), "--threads=1", "--audit", records}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	running, err = cluster.Start(ctx, cluster.Config{
		Program: program, Dir: dir, Model: "tiny", Stages: 2, Directories: 1, Gateways: 1, Replicas: 2,
		StageFlags: flags, GatewayFlags: append([]string{"--standby", standby}, flags...),
	})
	must(t, err)
	t.Cleanup(running.Close)
	return running, records
}

func TestAnswersKeepTheirBytesWhenAStageIsLost(t *testing.T) {
	for _, c := range []struct {
		name, standby string
		stage         int
		signal        syscall.Signal
	}{
		{"last stage killed, and rebuilt", "never", 1, syscall.SIGKILL},
		{"last stage killed, with copies", "always", 1, syscall.SIGKILL},
		{"first stage frozen, with copies", "always", 0, syscall.SIGSTOP},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			running, records := startCluster(t, c.standby)
			url := running.URLs()[0]
			var want []answer
			for _, chat := range chats {
				alone, err := ask(ctx, url, chat, func(int) {})
				must(t, err)
				want = append(want, alone)
			}
			checkFormats(t, want[2], want[3])

			// Each chat runs twice. Once all have begun, the stage that has most of them is hit.
			var begun, ended sync.WaitGroup
			for i := range 2 * len(chats) {
				begun.Add(1)
				ended.Go(func() {
					begin := sync.OnceFunc(begun.Done)
					defer begin()
					got, err := ask(ctx, url, chats[i/2], func(events int) {
						if events == 10 {
							begin()
						}
					})
					if err != nil || got != want[i/2] {
						t.Errorf("chat %d differs from its answer alone, with the error %v:\n%.300v\n%.300v", i/2, err, got, want[i/2])
					}
				})
			}
			begun.Wait()
			at := time.Now()
			pid, err := running.Signal(busiest(t, running, c.stage), c.signal)
			ended.Wait()
			must(t, err)
			if c.signal == syscall.SIGSTOP {
				must(t, syscall.Kill(pid, syscall.SIGKILL))
			}
			running.Close()
			report, err := audit.Check([]string{records}, audit.Options{Faults: []audit.Fault{{PID: pid, At: at}}})
			must(t, err)
			if !report.OK() || report.Failovers == report.HealthyFailovers {
				t.Errorf("the fault must move a running generation and break no promise:\n%v", report)
			}
		})
	}
}

func busiest(t *testing.T, running *cluster.Cluster, stage int) (name string) {
	report, err := running.Status(t.Context())
	most := 0
	for _, row := range report.Endpoints {
		if row.Stage == stage && row.Live > most {
			name, most = row.Name, row.Live
		}
	}
	if most == 0 {
		t.Errorf("no replica of stage %d is at work: %v", stage, err)
	}
	return name
}

// The weights are random, so only a grammar can make these replies valid.
func checkFormats(t *testing.T, formatted, called answer) {
	var ages []int
	if err := json.Unmarshal([]byte(formatted.text), &ages); err != nil || len(ages) != 150 || formatted.finish != "stop" {
		t.Errorf("the reply does not fit its schema: %v: %+v", err, formatted)
	}
	var arguments struct{ Ages []int }
	if err := json.Unmarshal([]byte(called.arguments), &arguments); err != nil || len(arguments.Ages) != 150 || called.call != "save" {
		t.Errorf("the call does not fit its schema: %v: %.300q", err, called)
	}
}
