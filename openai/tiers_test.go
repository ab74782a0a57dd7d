package openai

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"fernhollow.example/baton"
)

func TestAKeysLineNamesItsTier(t *testing.T) {
	keys, err := keyText{text: "a tier=priority\r\nb name=jobs Tier=Batch # nights\nc tier=standard\nd weight=2"}.load()
	wantSame(t, err, nil)
	for i, want := range []baton.Tier{baton.Priority, baton.Batch, baton.Standard, baton.Standard} {
		wantSame(t, keys[i].Tier, want)
	}
	for text, want := range map[string]string{
		"a tier=bacth":                  "line 1 of keys must have tier=priority, tier=standard or tier=batch",
		"a tier=":                       "must have tier=priority",
		"a teir=batch":                  "tier=TIER",
		"a tier=standard tier=batch":    "once each",
		"a tier=batch\na tier=priority": "line 2 of keys repeats",
	} {
		if _, err := (keyText{path: "keys", text: text}).load(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

// tieredFront has a key for each tier, under the tier's name.
func tieredFront(t *testing.T) *front {
	t.Helper()
	f := newCluster(t).start(1).front()
	var keys []Key
	for tier := range serviceTiers {
		keys = append(keys, Key{Secret: tier.String(), Tier: tier})
	}
	wantSame(t, f.SetKeys(keys), nil)
	return f
}

func tierIn(answer string) string {
	_, rest, _ := strings.Cut(answer, `"service_tier":"`)
	tier, _, _ := strings.Cut(rest, `"`)
	return tier
}

func TestARequestMayOnlyLowerItsKeysTier(t *testing.T) {
	t.Parallel()
	f := tieredFront(t)
	for _, c := range []struct{ key, asked, want string }{
		{"standard", "null", ""}, {"standard", `"auto"`, "default"}, {"standard", `"priority"`, "default"}, {"standard", `"flex"`, "flex"},
		{"priority", "null", "priority"}, {"priority", `"auto"`, "priority"}, {"priority", `"default"`, "default"}, {"priority", `"batch"`, "flex"},
		{"batch", "null", "flex"}, {"batch", `"priority"`, "flex"}, {"batch", `"default"`, "flex"},
	} {
		for path, members := range map[string]string{
			"/v1/completions":      `"prompt":"a","max_tokens":1`,
			"/v1/chat/completions": hello + `,"max_tokens":1,"stream":true`,
			"/v1/responses":        `"input":"a","max_output_tokens":1`,
		} {
			body := fmt.Sprintf(`{"model":"fake",%s,"service_tier":%s}`, members, c.asked)
			if got := tierIn(f.do(http.MethodPost, path, strings.NewReader(body), "Authorization", "Bearer "+c.key).body()); got != c.want {
				t.Errorf("%s: %+v got %q", path, c, got)
			}
		}
	}
	f.post(ask(`"service_tier":"felx"`), "Authorization", "Bearer batch").wantError(http.StatusBadRequest, "invalid_value")
}

func TestAResumeKeepsItsTier(t *testing.T) {
	t.Parallel()
	f := tieredFront(t)
	const members = `"stream":true,"resumable":true,"return_token_ids":true,"max_tokens":3,"service_tier":%s`
	for began, resumed := range map[string]string{"flex": "priority", "default": "priority", "priority": "flex"} {
		first := f.post(askf(members, began), "Authorization", "Bearer priority").body()
		seen := regexp.MustCompile(`id: (\S+)\n.*"token_ids":(\[\d+\])`).FindStringSubmatch(first)
		rest := f.post(askf(members+`,"seen_token_ids":%s`, resumed, json.RawMessage(seen[2])), "Authorization", "Bearer priority", cursorHeader, seen[1]).body()
		wantSame(t, tierIn(rest), began)
	}
}
