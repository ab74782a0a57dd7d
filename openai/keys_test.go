package openai

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLoadKeysWithNamesAndWeights(t *testing.T) {
	load := func(text string) ([]Key, error) {
		path := filepath.Join(t.TempDir(), "keys")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadKeys(path)
	}
	for _, text := range []string{
		"a name=søk weight=0.5\n5f1c09e2d7b83a46=", "\ufeffa\tWeight=.5  NAME=søk # the search team\r\n5f1c09e2d7b83a46=\u00a0\r\n",
	} {
		keys, err := load(text)
		wantSame(t, []any{keys, err}, []any{[]Key{{Secret: "a", Name: "søk", Weight: 0.5}, {Secret: "5f1c09e2d7b83a46="}}, nil})
	}
	for text, want := range map[string]string{
		"secret 5f1c09e2d7b83a46": "only name=NAME", "secret name=a name=b": "once each", "secret name=two words": "no spaces",
		"secret weight=0": "weight from", "secret weight=1,5": "weight from", "secret weight=NaN": "weight from",
		"secret weight=-1": "weight from", `secret name="a"`: "no quotes", "secret name=secret": "names are shown",
		"secret name=a\nsecret weight=2": "line 2", "name=a secret": "must begin with a key",
		" name=": "must begin with a key", "Tier= weight=2": "must begin with a key",
	} {
		if _, err := load(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: got %v, want %q and no key", text, err, want)
		}
	}
}

func TestAKeysNameHasAtMost64Letters(t *testing.T) {
	for letters, valid := range map[int]bool{1: true, 64: true, 65: false} {
		if err := (Key{Secret: "a", Name: strings.Repeat("ø", letters)}).check(); (err == nil) != valid {
			t.Errorf("a name of %d letters: got %v", letters, err)
		}
	}
}

func TestKeysChangeUnderRunningStreams(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front(withKeys("old", "kept"))
	f.post(ask(`"max_tokens":3`), "Authorization", "Bearer kept").body()
	release := c.holdAt(4)
	running := f.post(ask(everything), "Authorization", "Bearer old", requestIDHeader, "order 17")

	if f.SetKeys(nil) == nil || f.SetKeys([]Key{{Secret: "new", Weight: -1}}) == nil {
		t.Error("bad keys were taken")
	}
	wantSame(t, f.SetKeys([]Key{{Secret: "kept", Name: "search", Weight: 3}, {Secret: "new"}}), nil)
	f.get("/v1/models", "Authorization", "Bearer old").wantError(http.StatusUnauthorized, "invalid_api_key")
	f.get("/v1/models", "Authorization", "Bearer new").body()

	trace, _ := f.gateway.Trace("order 17")
	wantSame(t, []string{running.Header.Get(requestIDHeader), trace.Client}, []string{"order 17", "key-cba06b57"})
	release()
	wantSame(t, summarize(t, running.events()...).used, defaultCompletionTokens)
	wantSame(t, f.Stats().Keys, []KeyStats{{Name: "search", Weight: 3, Accepted: 1, PromptTokens: 2, Tokens: 3}})
}

func TestARevokedKeyMayOnlyFinishWhatWasAccepted(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	events := c.front(withKeys("old")).post(ask(everything), "Authorization", "Bearer old").events()
	seen, cursor := summarize(t, events[0]).tokens, cursorLine.FindStringSubmatch(events[0])[1]
	resume, old := askf(everything+`,"seen_token_ids":%v`, seen), []string{"Authorization", "Bearer old", cursorHeader, cursor}
	f := c.front(withKeys("new")) // It never knew the old key.

	for _, refused := range []response{
		f.post(ask(everything), old[:2]...),
		f.get("/v1/models", old...),
		f.post(askf(everything+`,"max_tokens":999,"seen_token_ids":%v`, seen), old...),
		f.post(askf(everything+`,"prompt":"Another","seen_token_ids":%v`, seen), old...),
		f.answer(f.dial(from("stranger\r\n"+cursorHeader+": "+cursor, postHeader(100)))), // Its body is not waited for.
	} {
		refused.wantError(http.StatusUnauthorized, "invalid_api_key")
	}
	for range 4 {
		wantSame(t, transcript(t, f.post(resume, old...).events()...), transcript(t, events[1:]...))
	}
	f.post(resume, old...).wantError(http.StatusUnauthorized, "invalid_api_key")
}

func TestARevokedKeyLearnsNothingFromItsErrors(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	cursor := c.front(withKeys("old")).post(ask(everything), "Authorization", "Bearer old").Header.Get(startHeader)
	f := c.front(withKeys("new"))
	for _, body := range []string{"{", ask(`"model":"other"`), ask(`"max_tokens":99999999`)} {
		f.post(body, "Authorization", "Bearer old", cursorHeader, cursor).wantError(http.StatusUnauthorized, "invalid_api_key")
	}
}

func TestACursorIsNoKeyAtAnotherClusterWithTheSameSecret(t *testing.T) {
	t.Parallel()
	theirs, ours := newCluster(t).start(1).front(withKeys("bob")), newCluster(t).start(1).front(withKeys("alice", "carol"))
	cursor := theirs.post(ask(everything), "Authorization", "Bearer bob").Header.Get(startHeader)
	ours.post(ask(everything), "Authorization", "Bearer bob", cursorHeader, cursor).wantError(http.StatusUnauthorized, "invalid_api_key")
}

// Python spells a byte that is not UTF-8 as half of a surrogate pair, and all halves decode to one character.
func TestASaltThatWouldMergeWithOthersIsRefused(t *testing.T) {
	for salt, valid := range map[string]bool{`\udcc8`: false, `\ud83d\ude00`: true, `\ufffd`: true} {
		f, _ := newFields([]byte(`{"cache_salt":"` + salt + `"}`))
		if readSalt(f); (f.err == nil) != valid {
			t.Errorf("%s: got %v", salt, f.err)
		}
	}
}
