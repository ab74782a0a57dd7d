package oracle

import (
	"encoding/json"
	"os"
	"testing"
)

// The vectors come from a second implementation, written from the formula in another language.
func TestOracleMatchesVectors(t *testing.T) {
	data, err := os.ReadFile("../../../model/fake/testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Model
		Prompt []uint16 `json:"prompt_token_ids"`
		Tokens []uint16 `json:"token_ids"`
		Text   string
	}
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors, error %v", len(vectors), err)
	}
	for n, v := range vectors {
		text := Spell(v.Tokens)
		if i := v.FirstWrong(v.Prompt, v.Tokens); i >= 0 || text != v.Text {
			t.Errorf("vector %d: first wrong token %d, text %q", n, i, text)
		}
		v.Tokens[5]++
		if i := v.FirstWrong(v.Prompt, v.Tokens); i != 5 {
			t.Errorf("vector %d: changed token 5, but the oracle says %d", n, i)
		}
	}
}
