package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/model"
)

const (
	modelName  = "bench"
	retryAfter = 50 * time.Millisecond
)

type request struct {
	Model       string          `json:"model"`
	Prompt      []model.Token   `json:"prompt"`
	MaxTokens   int             `json:"max_tokens"`
	Temperature float64         `json:"temperature"`
	Seed        int             `json:"seed,omitzero"`
	Salt        string          `json:"cache_salt,omitzero"`
	IgnoreEOS   bool            `json:"ignore_eos"`
	Stream      bool            `json:"stream"`
	Options     map[string]bool `json:"stream_options"`
}

type answer struct {
	text     string
	pause    time.Duration // the longest between two events
	refusals int
}

var errOtherBytes = errors.New("an answer has other bytes")

func sameText(a, b []answer) bool {
	return slices.EqualFunc(a, b, func(a, b answer) bool { return a.text == b.text })
}

func worstPause(answers []answer) (worst time.Duration) {
	for _, a := range answers {
		worst = max(worst, a.pause)
	}
	return worst
}

func refusals(answers []answer) (count int) {
	for _, a := range answers {
		count += a.refusals
	}
	return count
}

// askAll sends requests at once. It calls strike, if set, when each has had a few tokens, and then counts only later pauses.
func (s *system) askAll(ctx context.Context, requests []request, strike func() error) ([]answer, error) {
	answers, errs := make([]answer, len(requests)), make([]error, len(requests)+1)
	times := make([][]time.Time, len(requests))
	var begun, ended sync.WaitGroup
	for i, r := range requests {
		begun.Add(1)
		ended.Go(func() {
			begin := sync.OnceFunc(begun.Done)
			defer begin()
			answers[i], errs[i] = s.ask(ctx, r, func() {
				if times[i] = append(times[i], time.Now()); len(times[i]) == 4 {
					begin()
				}
			})
		})
	}
	var since time.Time
	if strike != nil {
		begun.Wait()
		since, errs[len(requests)] = time.Now(), strike()
	}
	ended.Wait()
	for i, events := range times {
		for j := 1; j < len(events); j++ {
			if events[j].After(since) {
				answers[i].pause = max(answers[i].pause, events[j].Sub(events[j-1]))
			}
		}
	}
	return answers, errors.Join(errs...)
}

// ask tries again after a 429, and demands all the tokens that it asked for.
func (s *system) ask(ctx context.Context, r request, onEvent func()) (answer, error) {
	body, err := json.Marshal(r)
	for refused := 0; err == nil; refused++ {
		post, _ := http.NewRequestWithContext(ctx, http.MethodPost, s.url+"/v1/completions", bytes.NewReader(body))
		post.Header.Set("Content-Type", "application/json")
		var response *http.Response
		if response, err = http.DefaultClient.Do(post); err != nil {
			break
		}
		a := answer{refusals: refused}
		a.text, err = readStream(response, r.MaxTokens, onEvent)
		if response.Body.Close(); response.StatusCode != http.StatusTooManyRequests {
			return a, err
		}
		err = ctx.Err()
		time.Sleep(retryAfter)
	}
	return answer{}, err
}

func readStream(response *http.Response, want int, onEvent func()) (string, error) {
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return "", fmt.Errorf("%s: %s", response.Status, message)
	}
	var text strings.Builder
	var event struct {
		Choices []struct{ Text string }
		Error   struct{ Message string }
		Usage   struct {
			Tokens int `json:"completion_tokens"`
		}
	}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		data, isData := strings.CutPrefix(lines.Text(), "data: ")
		if event.Choices = nil; isData && json.Unmarshal([]byte(data), &event) == nil && len(event.Choices) > 0 {
			text.WriteString(event.Choices[0].Text)
			onEvent()
		}
	}
	if event.Error.Message != "" {
		return "", fmt.Errorf("a reply failed: %s", event.Error.Message)
	}
	if event.Usage.Tokens != want {
		return "", fmt.Errorf("a reply has %d tokens, want %d", event.Usage.Tokens, want)
	}
	return text.String(), nil
}
