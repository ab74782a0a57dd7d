package external_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
	"fernhollow.example/baton/model/tiny"
)

func withSettings(description []byte, settings string) []byte {
	old := must(tiny.New(stages)).Spec().Settings
	return frame('d', bytes.Replace(description[5:], []byte(old), []byte(settings), 1))
}

func TestAnEngineWithNoSettingsIsRefused(t *testing.T) {
	engine := listen(t, func(_ byte, _, reply []byte) []byte { return withSettings(reply, "") })
	_, err := external.Open(t.Context(), external.Config{Engine: engine, Stages: stages})
	if err == nil || !strings.Contains(err.Error(), `set "settings"`) {
		t.Errorf("got %v", err)
	}
}

func TestAnEngineThatRestartsWithOtherWeightsIsNotUsed(t *testing.T) {
	var restarted atomic.Bool
	m := open(t, listen(t, func(request byte, _, reply []byte) []byte {
		switch {
		case request == 'T' && !restarted.Swap(true):
			return nil
		case request == 'D' && restarted.Load():
			return withSettings(reply, "newer")
		}
		return reply
	}))
	if _, err := model.Encode(m, "hi"); err == nil || !strings.Contains(err.Error(), "another model") {
		t.Errorf("a prompt gives %v", err)
	}
	if _, err := m.Load(0); err == nil {
		t.Error("a stage of the other weights was loaded")
	}
}
