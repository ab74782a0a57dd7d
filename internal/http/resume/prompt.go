package resume

import (
	"encoding/json"

	"fernhollow.example/baton/internal/http/jsonobject"
)

// promptHeader asks a gateway for the prompt's tokens, which cost a resume far less than its text.
const promptHeader = "Baton-Prompt"

// packedPrompt is those tokens, as the gateway spelt them.
type packedPrompt struct {
	text  []byte
	room  int // what more may be kept, or less than 0 once they have been given up
	whole bool
}

// newPackedPrompt has room for the tokens of all but the most wasteful tokenizers.
func newPackedPrompt(body []byte) packedPrompt { return packedPrompt{room: 2*len(body) + 16<<10} }

// add takes one line. An empty one is the last.
func (p *packedPrompt) add(line []byte) {
	if p.whole {
		return
	}
	p.room -= len(line)
	if p.room < 0 {
		p.text, p.whole = nil, false
		return
	}
	p.text, p.whole = append(p.text, line...), len(line) == 0
}

// replaceIn returns a request's body with the tokens in place of its prompt.
func (p *packedPrompt) replaceIn(body []byte) []byte {
	members, err := jsonobject.Members(body)
	if err != nil {
		return body
	}
	delete(members, "prompt")
	delete(members, "messages")
	members["packed_prompt"], _ = json.Marshal(string(p.text)) // a string cannot fail
	return jsonobject.Append(make([]byte, 0, len(p.text)+256), members)
}
