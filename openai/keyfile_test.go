package openai

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestHeadingsAndRulesAreNotKeys(t *testing.T) {
	const random = "5f1c09e2d7a41be6307c"
	for text, want := range map[string]string{
		"api_key\n-------\nR":                  "R",
		"APIKey\r\nalice\r\nbob":               "alice bob",
		"Production\nR\n\nteam-b\n# new\nR2":   "R R2",
		"Column1\n2027-01-07\nR":               "R",
		"Customers\n=====\nalice":              "alice",
		"R\n- - -\nR2\n___\n...\n+---+\n***":   "R R2",
		"token name=test\nalice weight=2\nR":   "token alice R",
		"secret":                               "secret",
		"alice\nbob":                           "alice bob",
		"R\ndev-key":                           "R dev-key",
		"qZxKpLmWvBnRtYhG\nqzxkplmwvbnrtyh\nR": "qZxKpLmWvBnRtYhG qzxkplmwvbnrtyh R",
		"api_key\n-------":                     "",
	} {
		expand := strings.NewReplacer("nRt", "nRt", "R", random).Replace
		keys, _, err := keyText{text: expand(text)}.parse()
		var got []string
		for _, key := range keys {
			got = append(got, key.Secret)
		}
		if strings.Join(got, " ") != expand(want) || (err == nil) != (want != "") {
			t.Errorf("%q: got %q and %v, want %q", text, got, err, want)
		}
	}
}

func TestKeysFollowTheirFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		dir := t.TempDir()
		path := filepath.Join(dir, "keys")
		write := func(text string) { check(os.WriteFile(path, []byte(text), 0o600)) }
		// This is how Kubernetes changes a mounted secret.
		swap := func(key string) {
			check(os.Mkdir(filepath.Join(dir, key), 0o700))
			check(os.WriteFile(filepath.Join(dir, key, "keys"), []byte(key), 0o600))
			check(os.Symlink(key, filepath.Join(dir, "next")))
			check(os.Rename(filepath.Join(dir, "next"), filepath.Join(dir, "..data")))
		}
		var log strings.Builder
		s := &Server{access: newAccess(nil, func(_, _ string) bool { return false }), logger: slog.New(slog.NewTextHandler(&log, nil))}
		wantAfter := func(polls int, want string) {
			t.Helper()
			time.Sleep(time.Duration(polls) * keyFilePoll)
			synctest.Wait()
			for _, key := range []string{"one", "two", "th", "three"} {
				_, err := s.access.identify(&http.Request{Header: http.Header{"Authorization": {"Bearer " + key}}})
				if (err == nil) != (key == want) {
					t.Errorf("while the key is %s, %s gets %v", want, key, err)
				}
			}
		}

		swap("one")
		check(os.Symlink("..data/keys", path))
		file, err := OpenKeyFile(path)
		check(err)
		s.FollowKeys(t.Context(), file, nil)
		wantAfter(0, "one")
		swap("two")
		wantAfter(2, "two")

		write("three weight=none")
		wantAfter(10, "two")
		check(os.Remove(path))
		wantAfter(10, "two")
		wantSame(t, []int{strings.Count(log.String(), "line 1 of"), strings.Count(log.String(), "no such file")}, []int{1, 1})

		write("th")
		wantAfter(1, "two")
		write("three")
		wantAfter(2, "three")
	})
}
