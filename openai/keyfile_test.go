package openai

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

func TestHeadingsAndRulesAreNotKeys(t *testing.T) {
	const random = "5f1c09e2d7a41be6307c"
	for text, want := range map[string]string{
		"api_key\n-------\nR":                     "R",
		"Production\nR\n\nteam-b\n# new\nR2":      "R R2",
		"Column1\n2027-01-07\nR":                  "R",
		"R\n- - -\nR2\n___\n...\n+---+\n***":      "R R2",
		"token name=test\nalice weight=2\nR":      "token alice R",
		"5f1c09e2d7\na41be6307c\nqZxKpLmWvBnY\nR": "R",
		"Production\nR\nStaging":                  "R",
		"Infrastructure\n---\nR\nTeamAlpha\nProd2027\nProd2027Q1EU\nk8s-e2e-eu-west-1a\n20270107\nCustomerSupportEngineeringTeamKeys": "R",
		"Staging":          "",
		"api_key\n-------": "",
	} {
		expand := strings.NewReplacer("R", random).Replace
		keys, err := keyText{text: expand(text)}.load()
		var got []string
		for _, key := range keys {
			got = append(got, key.Secret)
		}
		if strings.Join(got, " ") != expand(want) || (err == nil) != (want != "") {
			t.Errorf("%q: got %q and %v, want %q", text, got, err, want)
		}
	}
}

func TestPlaceholdersAndTitlesAreNoKeysAndNoFaults(t *testing.T) {
	for _, line := range []string{
		"xxxxxx", "sk-xxxxxxxx", "0000000000000000", "00000000-0000-0000-0000-000000000000", "B2BCustomers2027Q1", "Uzytkownicy",
		strings.Repeat("X", 26), strings.Repeat("A", 43) + "=", "sk-ant-api03-" + strings.Repeat("X", 48), "REPLACE_WITH_YOUR_OWN_API_KEY_2027",
		"INFRASTRUCTUREENGINEERINGTEAMKEYS", "Production-Keys-For-Customers-2027", "<your key here>", "${API_KEY}",
		"Production keys", "Production:", "[team-b]", "=== Użytkownicy (EU) ===", "key,name,weight",
		"Put-Your-Own-Secret-API-Key-Here", "Api_Keys_For_The_Customer_Support_Team_2027", "Do-Not-Edit-The-Keys-Below-This-Line",
		"ProductionCustomerApiKeys=", "Production/Customers/Europe=====", "ReplaceThisWithYourOwnApiKeyHere", "production/customers/europe=====",
		"PASTEYOURPRODUCTIONKEYHERE", "PRODUCTIONCUSTOMERAPIKEYS=", "K8s-E2E-B2B-EU1-US2-Q1-2027-V2-GPU8-A100",
		"Tenant-3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c", "3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c-keys", "Tenant-3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c:",
		"Account-4821907765530412-Production",
	} {
		keys, err := keyText{text: line + "\nreal name=a"}.load()
		if len(keys) != 1 || err != nil {
			t.Errorf("%q: got %v and %v", line, keys, err)
		}
	}
}

func TestNoOtherLineKeepsARemovedKeyAlive(t *testing.T) {
	const kept = "kept name=a\n"
	for text, want := range map[string]string{
		"Production keys\n" + kept:        "kept",
		"new weight=none\n" + kept:        "kept",
		kept + "kept name=b\nnew name=c":  "kept new",
		"kept name=a weight=1,5":          "kept",
		kept + "// removed name=b":        "kept",
		"Production":                      "",
		"# kept name=a\n# removed name=b": "",
		" \n":                             "kept removed",
	} {
		s := &Server{access: newAccess(nil, func(_, _ string) bool { return false }), logger: slog.New(slog.DiscardHandler)}
		s.takeKeys(keyText{text: kept + "removed name=b"})
		s.takeKeys(keyText{text: text})
		working := slices.DeleteFunc([]string{"kept", "removed", "new"}, func(key string) bool {
			_, err := s.access.identify(&http.Request{Header: http.Header{"Authorization": {"Bearer " + key}}})
			return err != nil
		})
		if strings.Join(working, " ") != want {
			t.Errorf("after %q, the keys are %v", text, working)
		}
	}
}

func TestASlipInAKeysSettingsDoesNotRevokeIt(t *testing.T) {
	const key = "5f1c09e2d7b83a46"
	for _, rest := range []string{" name = alice", " weight = 2 name=alice", " weight:2 name=alice", " priority name=alice", ", name=alice"} {
		wantSame(t, keyText{text: key + rest}.parse().misspelt, []string{key})
	}
}

func TestAKeyInAnotherFormatIsAFaultAndNoHeading(t *testing.T) {
	for _, key := range []string{"5f1c09e2d7b83a46", "3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c", "QZXKPLMWVBNYRTGHJCDFSAEU4I"} {
		for _, format := range []string{`"%s"`, "%s,", "%s,alice", "alice:%s", "alice %s"} {
			if list := (keyText{text: fmt.Sprintf(format, key)}).parse(); len(list.faults) != 1 {
				t.Errorf("%s in %s: got %+v", key, format, list)
			}
		}
	}
}

func TestGeneratedKeysNeedNoSetting(t *testing.T) {
	wantSame(t, hasKeyForm("QZXKPLMWVBNYRTGHJCDFSAEU4I"), true)
	source, raw := rand.NewChaCha8([32]byte{}), make([]byte, 32)
	for range 2000 {
		_, _ = source.Read(raw)
		for _, key := range []string{
			hex.EncodeToString(raw[:8]), hex.EncodeToString(raw[:24]), "team-" + hex.EncodeToString(raw[:24]),
			fmt.Sprintf("%x-%x-%x-%x-%x", raw[:4], raw[4:6], raw[6:8], raw[8:10], raw[10:16]),
		} {
			if !hasKeyForm(key) {
				t.Errorf("%s is taken for a heading", key)
			}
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
			check(os.WriteFile(filepath.Join(dir, key, "keys"), []byte(key+" name=test"), 0o600))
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

		write("two weight=none")
		wantAfter(10, "two")
		check(os.Remove(path))
		wantAfter(10, "two")
		wantSame(t, []int{strings.Count(log.String(), "line 1 of"), strings.Count(log.String(), "no such file")}, []int{1, 1})

		write("th name=test")
		wantAfter(1, "two")
		write("three name=test")
		wantAfter(2, "three")
	})
}

func TestAKeyThatMayBeAHeadingIsNamedInTheLog(t *testing.T) {
	var log strings.Builder
	s := &Server{access: newAccess(nil, func(_, _ string) bool { return false }), logger: slog.New(slog.NewTextHandler(&log, nil))}
	s.takeKeys(keyText{text: `B2BCUSTOMERSPRODUCTIONKEYS
a41be6307c9d52f8
3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c
Account-4821907765530412
4f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c name=search`})
	if !strings.Contains(log.String(), `lines="[1 3 4]"`) {
		t.Errorf("it logs %s", &log)
	}
}

func TestKnownAHeadingInTheFormOfAKeyIsOne(t *testing.T) {
	for _, heading := range []string{"B2BCUSTOMERSPRODUCTIONKEYS", "3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c", "Account-4821907765530412"} {
		var verdict error
		if len(keyText{text: heading}.parse().keys) > 0 {
			verdict = fmt.Errorf("%s is a key", heading)
		}
		known.Fails(t, "capitals-pass-for-key", verdict)
	}
}
