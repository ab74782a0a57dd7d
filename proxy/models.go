package proxy

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/http/jsonobject"
	"fernhollow.example/baton/internal/http/resume"
)

const modelsPath = "/v1/models"

// modelIn returns "" for a model that is not a string, which any gateway can reject.
func modelIn(members map[string]json.RawMessage) (name string) {
	_ = json.Unmarshal(members["model"], &name)
	return name
}

// modelAskedFor returns the model that a path or a body names, or "".
func modelAskedFor(path string, body []byte) string {
	if name, ok := strings.CutPrefix(path, modelsPath+"/"); ok {
		return name
	}
	members, _ := jsonobject.Members(body)
	return modelIn(members)
}

// listModels joins the lists of the gateways that take the request's API key.
func (s *Server) listModels(ctx context.Context, w http.ResponseWriter, request resume.Request) error {
	replies, errs := s.gateways.AskEach(ctx, request)
	replies = slices.DeleteFunc(replies, func(reply *resume.Reply) bool { return reply == nil })
	if len(replies) == 0 {
		return errs[max(slices.IndexFunc(errs, isUnauthorized), 0)]
	}
	cards := map[string]string{}
	for _, reply := range replies {
		var list struct{ Data []json.RawMessage }
		_ = json.Unmarshal(reply.Body, &list) // what is no list adds nothing
		for _, card := range list.Data {
			var model struct{ ID string }
			if json.Unmarshal(card, &model) == nil {
				cards[model.ID] = string(card)
			}
		}
	}
	var sorted []string
	for _, name := range slices.Sorted(maps.Keys(cards)) {
		sorted = append(sorted, cards[name])
	}
	replies[0].Body = fmt.Appendf(nil, `{"object":"list","data":[%s]}`+"\n", strings.Join(sorted, ","))
	writeReply(w, replies[0])
	return nil
}

// speakForAll replaces a gateway's word that its own model is the only one, where there are more.
func (s *Server) speakForAll(reply *resume.Reply) *resume.Reply {
	if reply.Code != resume.CodeNoModel {
		return reply
	}
	models := map[string]bool{}
	for _, gateway := range s.gateways.Stats() {
		models[gateway.Model] = true
	}
	delete(models, "")
	if len(models) < 2 {
		return reply
	}
	return newReply(reply.Status, []byte(`{"error":{"message":"no gateway serves that model; GET /v1/models lists those that are served",`+
		`"type":"invalid_request_error","param":"model","code":"model_not_found"}}`))
}
