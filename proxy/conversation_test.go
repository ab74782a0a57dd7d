package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/http/jsonobject"
)

func TestTurnsShareAConversationAndNothingElseDoes(t *testing.T) {
	template := strings.Repeat("Be brief. ", 1000)
	expand := strings.NewReplacer("SYSTEM", `{"role":"system","content":"`+template+`"}`, "TEMPLATE", template).Replace
	earlier, owners := new(prompts), map[uint64]int{}
	for i, turns := range [][]string{
		{
			`"messages":[SYSTEM,{"role":"user","content":"Hi é"}]`,
			`"messages":[SYSTEM,{"role":"user","content":"Hi é"},{"role":"assistant","content":null},{"role":"user","content":"More"}],"seed":4`,
			`"messages": [ {"role":"system","content":"It is noon"}, {"content":[{"type":"text","text":"Hi \u00e9"}], "role":"user"} ]`,
		},
		{`"messages":[SYSTEM,{"role":"user","content":"Hello"}]`},
		{`"messages":[SYSTEM,{"role":"user","content":"Hello"}],"user":"ann"`},
		{`"messages":[SYSTEM,{"role":"user","content":"Hello"}],"key":"another"`},
		{`"messages":[SYSTEM]`},
		{`"messages":7`},
		{`"messages":[{"role":7}]`},
		{`"prompt":"TEMPLATE Q: \"a\""`, `"prompt":"TEMPLATE Q: \"a\" A: b"`, `"prompt":"TEMPLATE Q: \"a\" A: b"`, `"prompt":"TEMPLATE Q: \"a\" A: b Q: c"`},
		{`"prompt":"TEMPLATE Q: b"`, `"prompt":"TEMPLATE Q: b A: c"`},
		{`"prompt":"TEMPLATE Q: b A: c Q: d","key":"another"`},
		{`"prompt":"TEMPLATE"`, `"prompt":"TEMPLATE Q: x"`},
		{`"prompt":"TEMPLATE Q: y"`},
		{`"prompt":[1, 2, 3]`, `"prompt":[1, 2, 3, 4, 5]`},
		{`"seed":1`},
	} {
		for turn, text := range turns {
			members, err := jsonobject.Members([]byte("{" + expand(text) + "}"))
			must(t, err)
			conversation := conversationOf(http.Header{"Authorization": {string(members["key"])}}, members, earlier.conversation)
			if owner, known := owners[conversation]; known != (turn > 0) || known && owner != i {
				t.Errorf("%s: it is known (%t) as conversation %d, and is turn %d of %d", text, known, owner, turn, i)
			}
			owners[conversation] = i
		}
	}
}

func TestMostPromptsAreRememberedAmongManyOthers(t *testing.T) {
	const conversations = 10_000
	earlier, kept := new(prompts), 0
	var first []uint32
	for i := range conversations {
		first = append(first, earlier.conversation(1, fmt.Appendf(nil, `"Be brief. Q: %d?"`, i)))
	}
	for i := range conversations {
		if earlier.conversation(1, fmt.Appendf(nil, `"Be brief. Q: %d? A: Yes. Q: Why?"`, i)) == first[i] {
			kept++
		}
	}
	t.Logf("%d of %d were found again", kept, conversations)
	if kept < conversations*95/100 {
		t.Error("want 95%")
	}
}

func BenchmarkConversation(b *testing.B) {
	for name, form := range map[string]string{
		"chat": `{"messages":[{"role":"system","content":"%s"},{"role":"user","content":"Hi"}]}`, "prompt": `{"prompt":"%s"}`,
	} {
		b.Run(name, func(b *testing.B) {
			members, _ := jsonobject.Members(fmt.Appendf(nil, form, strings.Repeat("Be brief. ", 400)))
			earlier := new(prompts)
			for i := 0; b.Loop(); i++ {
				conversationOf(http.Header{"Authorization": {fmt.Sprint(i)}}, members, earlier.conversation)
			}
		})
	}
}
