package gguf

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/proxy"
)

// chats are long, so that a fault early in one finds it running.
var chats = []string{
	`"temperature":0,"ignore_eos":true,"max_tokens":1000`,
	`"seed":1,"ignore_eos":true,"max_tokens":1000,"top_p":0.9,"frequency_penalty":0.5,"repetition_penalty":1.1,"logprobs":true,"top_logprobs":2`,
	`"seed":2,"n":2,"response_format":{"type":"json_schema","json_schema":{"name":"ages","schema":{"type":"array","minItems":150,"maxItems":150,` +
		`"items":{"type":"integer","minimum":10,"maximum":99}}}}`,
	`"seed":3,"tool_choice":{"type":"function","function":{"name":"save"}},"tools":[{"type":"function","function":{"name":"save","parameters":` +
		`{"type":"object","required":["ages"],"additionalProperties":false,"properties":{"ages":{"type":"array","minItems":150,"maxItems":150,` +
		`"items":{"type":"integer","minimum":10,"maximum":99}}}}}}]`,
}

type choice struct{ text, call, arguments, logprobs, finish string }

type answer [2]choice

// ask streams a chat, and calls each after every event.
func ask(ctx context.Context, url, fields string, each func(events int)) (a answer, err error) {
	body := `{"model":"tiny","stream":true,"messages":[{"role":"user","content":"the ages"}],` + fields + `}`
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests { // a busy machine may make a burst look too large
		time.Sleep(50 * time.Millisecond)
		return ask(ctx, url, fields, each)
	}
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
				Index int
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
		next := event.Choices[0]
		c := &a[next.Index]
		c.text, c.logprobs, c.finish = c.text+next.Delta.Content, c.logprobs+string(next.Logprobs), next.Finish
		for _, call := range next.Delta.Calls {
			c.call, c.arguments = c.call+call.Function.Name, c.arguments+call.Function.Arguments
		}
		events++
		each(events)
	}
	return a, errors.New("the stream was cut")
}

// startCluster runs the program that `make gguf` has built, with two gateways and two replicas of two stages.
func startCluster(t *testing.T, standby string) (running *cluster.Cluster, records string) {
	dir := t.TempDir()
	program, err := filepath.Abs("../bin/baton-gguf")
	must(t, err)
	records = filepath.Join(dir, "audit")
	flags := []string{"--model", chatModel(t), "--threads=1", "--audit", records}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	running, err = cluster.Start(ctx, cluster.Config{
		Program: program, Dir: dir, Model: "tiny", Stages: 2, Directories: 1, Gateways: 2, Replicas: 2,
		StageFlags: flags, GatewayFlags: append([]string{"--standby", standby}, flags...),
	})
	must(t, err)
	t.Cleanup(running.Close)
	return running, records
}

func startProxy(t *testing.T, gateways []string) (url string) {
	server, err := proxy.NewServer(proxy.Config{URLs: gateways})
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	return "http://" + listener.Addr().String()
}

const gateway = -1

func TestAnswersKeepTheirBytesWhenAProcessIsLost(t *testing.T) {
	var want []answer // from the first cluster, with each chat alone
	for _, c := range []struct {
		name, standby string
		stage         int // or gateway
		signal        syscall.Signal
	}{
		{"last stage killed, and rebuilt", "never", 1, syscall.SIGKILL},
		{"last stage killed, with copies", "always", 1, syscall.SIGKILL},
		{"first stage frozen, with copies", "always", 0, syscall.SIGSTOP},
		{"gateway killed", "budget", gateway, syscall.SIGKILL},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			running, records := startCluster(t, c.standby)
			url := running.URLs()[0]
			for _, chat := range chats[len(want):] {
				alone, err := ask(ctx, url, chat, func(int) {})
				must(t, err)
				want = append(want, alone)
			}
			checkFormats(t, want[2], want[3][0])
			if c.stage == gateway {
				url = startProxy(t, running.URLs())
			}

			// Each chat runs twice. Once all have begun, the process that has most of them is hit.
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
			victim := busiest(ctx, t, running, c.stage)
			at := time.Now()
			pid, err := running.Signal(victim, c.signal)
			ended.Wait()
			must(t, err)
			if c.signal == syscall.SIGSTOP {
				must(t, syscall.Kill(pid, syscall.SIGKILL))
			}
			running.Close()
			report, err := audit.Check([]string{records}, audit.Options{Faults: []audit.Fault{{PID: pid, At: at}}})
			must(t, err)
			if !report.OK() || c.stage != gateway && report.Failovers == report.HealthyFailovers {
				t.Errorf("the fault must move a running generation and break no promise:\n%v", report)
			}
		})
	}
}

// busiest waits for figures that show the chats running together, since a process reports only with its lease.
func busiest(ctx context.Context, t *testing.T, running *cluster.Cluster, stage int) string {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		report, _ := running.Status(ctx) // it is tried again
		rows := slices.DeleteFunc(report.Endpoints, func(row status.Process) bool { return row.Stage != stage })
		if stage == gateway {
			rows = report.Gateways
		}
		if len(rows) == 2 && rows[0].Live+rows[1].Live >= len(chats) {
			return slices.MaxFunc(rows, func(a, b status.Process) int { return a.Live - b.Live }).Name
		}
	}
	t.Error("the chats were never seen running together")
	return ""
}

// The weights are random, so only a grammar can make these replies valid.
func checkFormats(t *testing.T, formatted answer, called choice) {
	for _, c := range formatted {
		var ages []int
		if err := json.Unmarshal([]byte(c.text), &ages); err != nil || len(ages) != 150 || c.finish != "stop" {
			t.Errorf("a reply does not fit its schema: %v: %+v", err, c)
		}
	}
	if formatted[0] == formatted[1] {
		t.Error("the two choices are the same")
	}
	var arguments struct{ Ages []int }
	if err := json.Unmarshal([]byte(called.arguments), &arguments); err != nil || len(arguments.Ages) != 150 || called.call != "save" {
		t.Errorf("the call does not fit its schema: %v: %.300q", err, called)
	}
}
