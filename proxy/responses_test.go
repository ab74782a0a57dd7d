package proxy

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAResponseSurvivesEveryCut(t *testing.T) {
	const (
		tool  = `{"type":"function","name":"f","parameters":{"properties":{"n":{"type":"integer"}}}}`
		tools = `"tools":[` + tool + `,` + tool + `],"reasoning":{"effort":"minimal"}`
	)
	for name, c := range map[string]struct{ members, want string }{
		"text":        {`"max_output_tokens":4`, `"type":"output_text"`},
		"two calls":   {tools, `"name":"f","status":"completed"`},
		"half a call": {`"tools":[` + tool + `],"max_output_tokens":3`, `"name":"f","status":"incomplete"`},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigKeeping(t, -1)
			for _, stream := range []string{"false", "true"} {
				got := r.wantSameAtEveryCut(`{"model":"fake","input":"Hi","stream":` + stream + `,` + c.members + `}`)
				if !strings.Contains(got.body, c.want) || got.cut {
					t.Errorf("got %s\nwant %s in it", got, c.want)
				}
			}
		})
	}
}

func TestABadRequestForAResponseNamesTheClientsField(t *testing.T) {
	r := newRig(t)
	for members, param := range map[string]string{
		`"previous_response_id":"resp_1"`:               "previous_response_id",
		`"max_output_tokens":0`:                         "max_output_tokens",
		`"text":{"format":{"type":"yaml"}}`:             "text.format",
		`"text":{"verbosity":"low"}`:                    "text.verbosity",
		`"reasoning":{"effort":"frantic"}`:              "reasoning.effort",
		`"temperature":3`:                               "temperature",
		`"input":"` + strings.Repeat("x", 131072) + `"`: "input",
	} {
		body := `{"model":"fake","input":"Hi",` + members + `}`
		got := post(t, r.proxy, body)
		wantSame(t, param, got, post(t, r.gateway, body))
		if got.status != http.StatusBadRequest || !strings.Contains(got.body, `"message":"`+param+` `) || !strings.Contains(got.body, `"param":"`+param+`"`) {
			t.Errorf("got %s\nwant a 400 that names %s", got, param)
		}
	}
}

func TestAResponseThatNoGatewayResumesFails(t *testing.T) {
	t.Parallel()
	_, proxy := startWith(t, Config{URLs: []string{scripted(t, func(http.ResponseWriter, *http.Request) {})}, Patience: time.Second})
	got := post(t, proxy, `{"model":"fake","input":"Hi","stream":true}`)
	if !got.cut || !strings.Contains(got.body, "event: error\ndata: {\"code\":\"gateway_lost\"") || strings.Contains(got.body, "response.completed") {
		t.Errorf("got %s\nwant an error event and a cut", got)
	}
	wantError(t, post(t, proxy, `{"model":"fake","input":"Hi"}`), http.StatusBadGateway, "gateway_lost")
}
