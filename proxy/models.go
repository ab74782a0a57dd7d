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
	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/internal/http/resume"
)

const modelsPath = "/v1/models"

// modelIn returns "" for a model that is not a string, which any gateway can reject.
func modelIn(members map[string]json.RawMessage) (name string) {
	_ = json.Unmarshal(members["model"], &name)
	return name
}

// routeOf is for a request that starts no generation. A count of tokens goes where its completion will,
// since another version may have another template.
func (s *Server) routeOf(path string, header http.Header, body []byte) resume.Route {
	if name, ok := strings.CutPrefix(path, modelsPath+"/"); ok {
		return resume.Route{Model: name}
	}
	members, _ := jsonobject.Members(body)
	if members != nil && modelIn(members) == "" { // a count may leave it out
		if models := s.models(); len(models) == 1 {
			members["model"], _ = json.Marshal(models[0]) // a string cannot fail
		}
	}
	route := resume.Route{Model: modelIn(members)}
	if strings.HasPrefix(path, responses.Path) && members != nil {
		members, _, _ = responses.Translate(members) // a gateway will name the error
	}
	if members != nil {
		route.Conversation = conversationOf(header, members, s.prompts.peek)
	}
	return route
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
	if len(s.models()) < 2 {
		return reply
	}
	return newReply(reply.Status, []byte(`{"error":{"message":"no gateway serves that model; GET /v1/models lists those that are served",`+
		`"type":"invalid_request_error","param":"model","code":"model_not_found"}}`))
}

// models returns the names that gateways have given.
func (s *Server) models() []string {
	models := map[string]bool{}
	for _, gateway := range s.gateways.Stats() {
		models[gateway.Model] = true
	}
	delete(models, "")
	return slices.Collect(maps.Keys(models))
}
