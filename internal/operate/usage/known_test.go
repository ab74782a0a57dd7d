package usage

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/openai"
)

// As with logrotate's copytruncate, a line is saved after the copy is made and before the file is emptied.
func TestKnownAFileThatIsEmptiedInPlaceLosesLinesInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged logText
		dir := t.TempDir()
		l := start(newFolder(dir), slog.New(slog.NewTextHandler(&logged, nil)))
		begin(l, 1, "a")(openai.Completed)
		synctest.Wait()
		files, _ := filepath.Glob(dir + "/*")
		copied, err := os.ReadFile(files[0])
		must(t, err)
		begin(l, 2, "a")(openai.Completed)
		time.Sleep(checkpointInterval)
		synctest.Wait()
		must(t, os.Truncate(files[0], 0))
		begin(l, 3, "a")(openai.Completed)
		time.Sleep(2*diskPatience + checkpointInterval/2)
		l.Close()

		got := sumOf(t, dir, folderWith(t, "copied.jsonl", string(copied)))
		requests := got.Rows[0].Requests
		if requests < 2 {
			t.Errorf("more than the line in between is lost: %+v", got)
		}
		var verdict error
		if requests < 3 {
			verdict = fmt.Errorf("the sum has %d of 3 requests and %d dropped lines, and the log has %q", requests, got.Dropped, logged.text.String())
		}
		known.Fails(t, "emptied-usage-file-loses-lines", verdict)
	})
}
