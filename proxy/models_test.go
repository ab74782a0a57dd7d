package proxy

import (
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/internal/http/resume"
)

func TestACountGoesWhereItsCompletionWill(t *testing.T) {
	s := newRig(t).server
	for _, c := range []struct{ count, completion, body string }{
		{"/tokenize", chatPath, `{"model":"fake","messages":[{"role":"user","content":"Hi"}]}`},
		{"/tokenize", completionsPath, `{"model":"fake","prompt":"Hi"}`},
		{"/tokenize", completionsPath, `{"model":"fake","prompt":"Hi again"}`},
		{responses.Path + "/input_tokens", responses.Path, `{"model":"fake","input":"Hi"}`},
	} {
		named := s.routeOf(c.count, nil, []byte(c.body))
		unnamed := s.routeOf(c.count, nil, []byte(strings.Replace(c.body, `"model":"fake",`, "", 1)))
		want, _ := parseCompletion(resume.Request{Method: http.MethodPost, Path: c.completion, Body: []byte(c.body)}, &s.prompts)
		if named != want.Route || unnamed != want.Route {
			t.Errorf("%s: the counts go to %v and %v, want %v", c.body, named, unnamed, want.Route)
		}
	}
}
