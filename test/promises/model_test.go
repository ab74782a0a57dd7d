package main

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"
)

func TestModelMatchesTheVectors(t *testing.T) {
	data, err := os.ReadFile("../../model/fake/testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Stages, Work    int
		StateBytes      int   `json:"state_bytes"`
		ActivationBytes int   `json:"activation_bytes"`
		Prompt          []int `json:"prompt_token_ids"`
		Tokens          []int `json:"token_ids"`
		Text            string
	}
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors: %v", len(vectors), err)
	}
	for i, v := range vectors {
		tokens := model{v.Stages, v.Work, v.StateBytes, v.ActivationBytes}.generate(v.Prompt, len(v.Tokens))
		if got, want := answer(tokens, ""), (Answer{v.Tokens, v.Text, "length"}); !reflect.DeepEqual(got, want) {
			t.Errorf("vector %d: got %v, want %v", i, got, want)
		}
	}
}

func TestAStopStringEndsTheAnswerAtTheTokenThatCompletesIt(t *testing.T) {
	tokens := []int{47526, 57728, 374} // " rokok vakab bajuk"
	for stop, want := range map[string]Answer{
		"kab":    {tokens[:2], " rokok va", "stop"},
		"kab ":   {tokens, " rokok va", "stop"},
		"kab b!": {tokens, " rokok vakab bajuk", "length"},
	} {
		if got := answer(tokens, stop); !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %v, want %v", stop, got, want)
		}
	}
}
