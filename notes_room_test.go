package baton

import (
	"testing"

	"fernhollow.example/baton/model"
)

func TestOnlyFieldsThatMayGiveNotesGetRoomForThem(t *testing.T) {
	for fields, want := range map[model.Fields]int{
		"": 0, `{"frequency_penalty":0.5,"tools":[]}`: 0,
		`{"logprobs":true,"min_p":0.1}`: 8, `{"logprobs":true,"top_logprobs":20}`: 168,
		`{"logprobs":true,"top_logprobs":1000}`: model.MaxNoteBytes, `{"logprobs":true,"its_own":1}`: model.MaxNoteBytes, `{"its_own":1}`: model.MaxNoteBytes,
	} {
		if got := noteBytes(model.Sampling{Fields: fields}); got != want {
			t.Errorf("%s gets room for notes of %d bytes, want %d", fields, got, want)
		}
	}
}
