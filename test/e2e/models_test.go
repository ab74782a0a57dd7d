package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/freeze"
)

// pipeline starts both stages of a model and some gateways, which it returns.
func (f *fleet) pipeline(gateways int, model []string, gatewayFlags ...string) (rows []status.Process) {
	f.t.Helper()
	for range gateways {
		_, row := f.node("gateway", slices.Concat([]string{"--http=127.0.0.1:0", "--history", f.t.TempDir()}, calm, model, gatewayFlags)...)
		rows = append(rows, row)
	}
	f.node("stage", append([]string{"--stage=0"}, model...)...)
	f.node("stage", append([]string{"--stage=1"}, model...)...)
	return rows
}

// front is a running proxy.
type front struct {
	t            *testing.T
	url, metrics string
}

func startProxy(t *testing.T, gateways []status.Process, flags ...string) front {
	t.Helper()
	args := append([]string{"proxy", "--http=127.0.0.1:0", "--metrics=127.0.0.1:0"}, flags...)
	for _, gateway := range gateways {
		args = append(args, gateway.URL)
	}
	d := background(t, args...)
	d.awaitOutput("base_url")
	find := func(pattern string) string { return regexp.MustCompile(pattern).FindStringSubmatch(d.output())[1] }
	p := front{t, find(`base_url=(\S+)`), find(` url=(\S+)`) + "/metrics"}
	p.awaitReady(len(gateways))
	return p
}

// sum adds up the samples that match a pattern.
func (p front) sum(pattern string) (total int) {
	_, text := get(p.t, p.metrics, "")
	for _, sample := range regexp.MustCompile(`(?m)^baton_proxy_`+pattern+`.* (\d+)$`).FindAllStringSubmatch(text, -1) {
		value, _ := strconv.Atoi(sample[1])
		total += value
	}
	return total
}

func (p front) awaitReady(gateways int) {
	p.t.Helper()
	eventually(p.t, func() error {
		if ready := p.sum("gateway_ready"); ready != gateways {
			return fmt.Errorf("%d gateways are ready, want %d", ready, gateways)
		}
		return nil
	})
}

type answer struct {
	status      int
	ID, Model   string
	Fingerprint string `json:"system_fingerprint"`
	Error       struct{ Code, Message string }
}

// turn sends a conversation of some turns, as a chat or as a plain prompt. headers are names and values in turn.
func (p front) turn(model string, chat bool, conversation, turns int, headers ...string) (got answer) {
	p.t.Helper()
	path, said := "/completions", fmt.Sprintf(`"prompt":"Be brief. Q: %d?%s"`, conversation, strings.Repeat(" A: No. Q: Why?", turns))
	if chat {
		path, said = "/chat/completions", fmt.Sprintf(`"messages":[{"role":"system","content":"Be brief."},{"role":"user","content":"%d?"}%s]`,
			conversation, strings.Repeat(`,{"role":"assistant","content":"No."},{"role":"user","content":"Why?"}`, turns))
	}
	body := fmt.Sprintf(`{"model":%q,"max_tokens":1,%s}`, model, said)
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodPost, p.url+path, strings.NewReader(body))
	must(p.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	reply, err := http.DefaultClient.Do(request)
	must(p.t, err)
	defer reply.Body.Close()
	must(p.t, json.NewDecoder(reply.Body).Decode(&got))
	got.status = reply.StatusCode
	return got
}

func wantIn(t *testing.T, text, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		t.Errorf("no %s in:\n%s", pattern, text)
	}
}

func TestTwoModelsBehindOneProxy(t *testing.T) {
	begin(t)
	f := newFleet(t)
	gateways := slices.Concat(f.pipeline(1, nil), f.pipeline(1, []string{"--model=tiny"}))
	p := startProxy(t, gateways)
	for i, model := range []string{"fake", "tiny"} {
		version := gateways[i].Model
		var got answer
		for conversation := range 10 {
			got = p.turn(model, conversation%2 == 0, conversation, 0)
			if got.Model != model || got.Fingerprint != version {
				t.Fatalf("%s, version %s: got %+v", model, version, got)
			}
		}
		_, card := get(t, p.url+"/models/"+model, "")
		wantIn(t, card, `^{"id":"`+model)
		_, metrics := get(t, gateways[i].URL+"/metrics", "")
		labels := `model="` + model + `",model_version="` + version + `"`
		wantIn(t, metrics, `baton_model_info{`+labels+`} 1`)
		wantIn(t, fmt.Sprint(p.sum(`accepted_total.*`+labels)), "^10$")
		wantIn(t, succeeds(t, append([]string{"status"}, f.flags...)...), gateways[i].Name+` .* `+model+` +`+version)
		wantIn(t, succeeds(t, append([]string{"trace", got.ID}, f.flags...)...), `model "`+model+`", version `+version)
	}
	_, list := get(t, p.url+"/models", "")
	wantIn(t, list, `^{"object":"list","data":\[{"id":"fake"[^}]*},{"id":"tiny"[^}]*}\]}\n$`)
	wantIn(t, fmt.Sprint(p.turn("tinny", true, 0, 0)), `404.*model_not_found.*/v1/models`)

	must(t, syscall.Kill(gateways[1].PID, syscall.SIGKILL))
	p.awaitReady(1)
	wantIn(t, fmt.Sprint(p.turn("tiny", true, 0, 0)), `503.*no_gateway`)
	wantIn(t, fmt.Sprint(p.sum(`errors_total{status="404"`), p.sum(`errors_total{status="503"`)), "^1 1$")
}

func TestConversationsKeepTheirGatewayAndVersion(t *testing.T) {
	begin(t)
	f := newFleet(t)
	// The new version has two of the three gateways, and a quarter of the conversations.
	upgraded, old := f.pipeline(2, nil), f.pipeline(1, []string{"--work=21"})
	version := upgraded[0].Model
	p := startProxy(t, slices.Concat(upgraded, old), "--share", version+"=25%")
	const conversations, turns = 80, 3
	var onNew []int
	for conversation := range conversations {
		before := p.sum(`accepted_total{gateway="` + upgraded[0].URL)
		first := p.turn("fake", conversation%2 == 0, conversation, 0)
		for turn := 1; turn < turns; turn++ {
			if got := p.turn("fake", conversation%2 == 0, conversation, turn); got.status != http.StatusOK || got.Fingerprint != first.Fingerprint {
				t.Fatalf("conversation %d began with %+v and went on with %+v", conversation, first, got)
			}
		}
		if first.Fingerprint == version {
			onNew = append(onNew, conversation)
		}
		if took := p.sum(`accepted_total{gateway="`+upgraded[0].URL) - before; took%turns != 0 && p.sum("displaced_total") == 0 {
			t.Errorf("one gateway took %d of conversation %d's %d turns", took, conversation, turns)
		}
	}
	if len(onNew) < conversations/8 || len(onNew) > conversations*3/8 || p.sum("displaced_total") > conversations/10 {
		t.Errorf("the new version took %v, and %d turns were displaced", onNew, p.sum("displaced_total"))
	}

	p = startProxy(t, slices.Concat(upgraded, old), "--share", old[0].Model+"=0%")
	stream := open(t, newClient(t, []string{p.url}, expectations{}), "goes on", 400)
	for _, gateway := range upgraded {
		if p.sum(`requests{gateway="`+gateway.URL) > 0 {
			must(t, syscall.Kill(gateway.PID, syscall.SIGKILL))
			break
		}
	}
	must(t, rest(stream))
	must(t, checkTokens(newFakeModel(2), plain("goes on", 400), stream.Seen()))
	wantIn(t, fmt.Sprint(p.sum(`resumed_total.*`+version), p.sum("resumed_total")), "^1 1$")
}

func TestOneModelsAPIKeysDoNotOpenAnotherThatHasNone(t *testing.T) {
	begin(t)
	// The keys change as Kubernetes changes a mounted secret.
	dir := t.TempDir()
	swap := func(key string) {
		must(t, os.Mkdir(filepath.Join(dir, key), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, key, "keys"), []byte(key+" name=test"), 0o600))
		must(t, os.Symlink(key, filepath.Join(dir, "next")))
		must(t, os.Rename(filepath.Join(dir, "next"), filepath.Join(dir, "..data")))
	}
	swap("one")
	must(t, os.Symlink("..data/keys", filepath.Join(dir, "keys")))
	f := newFleet(t)
	keyed, keyless := f.pipeline(1, nil, "--api-keys", filepath.Join(dir, "keys")), f.pipeline(1, []string{"--model=tiny"})
	p := startProxy(t, slices.Concat(keyed, keyless))
	fromAPage := func(model, key string) int {
		return p.turn(model, true, 0, 0, "Origin", "https://pages.example", "Authorization", "Bearer "+key).status
	}
	for range 4 {
		wantIn(t, fmt.Sprint(fromAPage("tiny", "one")), "403")
	}

	// While the open gateway is away, the proxy finds that all the others have keys.
	must(t, freeze.Process(keyless[0].PID))
	p.awaitReady(1)
	wantIn(t, fmt.Sprint(fromAPage("fake", "one")), "200")
	must(t, syscall.Kill(keyless[0].PID, syscall.SIGCONT))
	p.awaitReady(2)
	wantIn(t, fmt.Sprint(fromAPage("tiny", "one")), "403")

	swap("two")
	eventually(t, func() error {
		if code, _ := get(t, p.url+"/models/fake", "two"); code != http.StatusOK {
			return fmt.Errorf("the new key gets %d", code)
		}
		return nil
	})
	_, list := get(t, p.url+"/models", "one")
	wantIn(t, list, `"data":\[{"id":"tiny"[^}]*}\]`)
}
