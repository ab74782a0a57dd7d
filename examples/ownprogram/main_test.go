package main

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/examples/internal/othermodule"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/tiny"
)

// cluster is a run of the example's `up`.
type cluster struct {
	program, dir, url, token string
}

func TestIsTheWholeProgramFromAnotherModule(t *testing.T) {
	c := up(t, "--depth=3", "--directories=1", "--port=0")

	var completion struct {
		ID      string
		Choices [1]struct {
			Tokens []model.Token `json:"token_ids"`
		}
	}
	reply := c.fetch(t, http.MethodPost, "/v1/completions",
		`{"model": "tiny", "prompt": [1, 2, 3], "max_tokens": 8, "temperature": 0, "return_token_ids": true}`)
	if err := json.Unmarshal([]byte(reply), &completion); err != nil {
		t.Fatal(err)
	}
	want := must(model.Run(must(tiny.New(3)), []model.Token{1, 2, 3}, 8, model.Sampling{}))
	if got := completion.Choices[0].Tokens; !slices.Equal(got, want) {
		t.Errorf("the tokens are %v, want %v", got, want)
	}

	for _, command := range []struct{ line, says string }{
		{"move tiny/r1/s2", ""},
		{"status", "tiny/r1/s2"},
		{"trace " + completion.ID, "completed"},
		{"modeltest --depth=3", "3 stages"},
		{"bench --depth=3 --duration=1s --ramp=0s --streams=1 --prompt=8 --output=8 " + c.url, "0 wrong"},
		{"chaos --help", "--depth"},
	} {
		run := exec.CommandContext(t.Context(), c.program, strings.Fields(command.line)...)
		run.Dir = c.dir
		if output, err := run.CombinedOutput(); err != nil || !strings.Contains(string(output), command.says) {
			t.Errorf("%s: %v, want %q in:\n%s", command.line, err, command.says, output)
		}
	}
	for path, says := range map[string]string{"/metrics": "baton_", "/": "<html"} {
		if page := c.fetch(t, http.MethodGet, path, ""); !strings.Contains(page, says) {
			t.Errorf("%s lacks %q:\n%s", path, says, page)
		}
	}
}

func up(t *testing.T, flags ...string) cluster {
	t.Helper()
	c := cluster{program: othermodule.Build(t), dir: t.TempDir()}
	command := exec.CommandContext(t.Context(), c.program, append([]string{"up"}, flags...)...)
	command.Dir, command.Stderr, command.WaitDelay = c.dir, t.Output(), time.Minute
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	lines := bufio.NewScanner(must(command.StdoutPipe()))
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // it reports the cancellation

	livePage := regexp.MustCompile(`(http://\S+)/#token=(\S+)`)
	for lines.Scan() {
		if found := livePage.FindStringSubmatch(lines.Text()); found != nil {
			c.url, c.token = found[1], found[2]
			return c
		}
	}
	t.Fatal("up ended before it printed the live page's address")
	return c
}

func (c cluster) fetch(t *testing.T, method, path, body string) string {
	t.Helper()
	request := must(http.NewRequestWithContext(t.Context(), method, c.url+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text := string(must(io.ReadAll(response.Body)))
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s: %s", path, response.Status, text)
	}
	return text
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
