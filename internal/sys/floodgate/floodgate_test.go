package floodgate

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodBecomesACountAndHidesNothingElse(t *testing.T) {
	var out strings.Builder
	synctest.Test(t, func(*testing.T) {
		log := slog.New(New(slog.NewTextHandler(&out, &slog.HandlerOptions{Level: slog.LevelDebug})))
		for i := range 1000 {
			log.With("stage", i).Warn("flood")
			log.Debug("detail")
		}
		log.Error("rare")
		time.Sleep(window + time.Second)
		log.Warn("flood")
		for i := range 1000 {
			log.Info(fmt.Sprint("varied ", i))
		}
		time.Sleep(window + time.Second)
	})
	for text, want := range map[string]int{
		"msg=flood": maxLines + 1, "like=flood lines=980": 1, "msg=rare": 1, "msg=detail": 1000, `msg="varied`: maxMessages - 1 + maxLines,
	} {
		if got := strings.Count(out.String(), text); got != want {
			t.Errorf("%d lines have %s, want %d", got, text, want)
		}
	}
}
