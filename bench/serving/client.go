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
)

// Each stream has a new connection, so that none fails for an idle one that a fault has broken.
var client = http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// complete streams one completion, and passes on each piece of text. It returns nil only if the stream ended properly.
func complete(ctx context.Context, url, prompt string, tokens int, got func(text string)) error {
	body, err := json.Marshal(map[string]any{
		"model": "fake", "prompt": prompt, "max_tokens": tokens, "ignore_eos": true, "stream": true,
	})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/completions", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return fmt.Errorf("%s: %s", response.Status, reason)
	}
	return readEvents(response.Body, got)
}

func readEvents(body io.Reader, got func(text string)) error {
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: "))
		if !ok {
			continue
		}
		if string(data) == "[DONE]" {
			return nil
		}
		var event struct {
			Choices []struct{ Text string }
			Error   any
		}
		if json.Unmarshal(data, &event) != nil || event.Error != nil {
			return fmt.Errorf("the stream said %.200s", data)
		}
		if len(event.Choices) > 0 && event.Choices[0].Text != "" {
			got(event.Choices[0].Text)
		}
	}
	if err := lines.Err(); err != nil {
		return err
	}
	return errors.New("the stream ended without [DONE]")
}
