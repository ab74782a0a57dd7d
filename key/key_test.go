package key_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"fernhollow.example/baton/key"
)

const digits = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"

// other ends as the word "accept" begins.
const other = "f00102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1dacce"

func load(t *testing.T, text string) (*key.Key, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cluster.key")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return key.Load(path)
}

func TestSaveIsPrivateAndNeverOverwrites(t *testing.T) {
	path, saved := filepath.Join(t.TempDir(), "cluster.key"), key.Generate()
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("got %v, %v, want mode 0600", info, err)
	}
	if err := key.Generate().Save(path); err == nil {
		t.Error("a second key was saved over the first")
	}
	if loaded, err := key.Load(path); err != nil || !bytes.Equal(loaded.Derive("x"), saved.Derive("x")) {
		t.Errorf("the key did not survive: %v", err)
	}
}

func TestLoadTakesFilesAsPeopleSaveThem(t *testing.T) {
	// The HMAC-SHA256 of "test" under digits, from Python's hmac module.
	const want = "4e7b922ee51f5aa0e65814d8d7477dad4e97dc89b993690fed1a7fcd7a72efd0"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(digits + "\r\n")
	for name, text := range map[string]string{
		"no newline": digits,
		"CRLF":       digits + "\r\n",
		"BOM":        "\ufeff" + digits + "\n",
		"UTF-16":     utf16,
		"spaces":     "\n\t " + digits + "\u00a0 \n\n",
		"wrapped":    digits[:60] + "\n" + digits[60:],
		"upper case": strings.ToUpper(digits),
	} {
		if k, err := load(t, text); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := fmt.Sprintf("%x", k.Derive("test")); got != want {
			t.Errorf("%s: derived %s, want %s", name, got, want)
		}
	}
}

func TestLoadNamesTheCauseAndNotTheSecret(t *testing.T) {
	for text, want := range map[string]string{
		"":                                "empty",
		digits[:63]:                       "63 digits",
		digits + "\n" + digits:            "128 digits",
		`"` + digits + `"`:                "after 0 digits",
		digits + "%":                      "after 64 digits",
		"accept " + digits:                `before "accept", it is empty`,
		digits + "\naccept\n":             `after "accept", it is empty`,
		other + "\naccept " + digits[:63]: `after "accept", it has 63 digits`,
		digits + "\naccept " + digits:     "the same key twice",
		digits + "\naccept " + other + "\naccept " + other: `"accept" twice`,
		strings.Repeat(digits, 100):                        "over 4096 bytes",
	} {
		_, err := load(t, text)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), digits[:16]) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := key.Load(filepath.Join(t.TempDir(), "absent")); err == nil || !strings.Contains(err.Error(), "baton keygen") {
		t.Errorf("got %v, want a pointer to keygen", err)
	}
}

func mustLoad(t *testing.T, text string) *key.Key {
	t.Helper()
	k, err := load(t, text)
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func TestAFileMayAcceptASecondKey(t *testing.T) {
	want := other + "\naccept " + digits + "\n"
	for _, text := range []string{want, other + "accept" + digits, strings.ToUpper(want), other + "\r\n\r\naccept\r\n" + digits} {
		k, path := mustLoad(t, text), filepath.Join(t.TempDir(), "copy")
		if !bytes.Equal(k.Derive("x"), mustLoad(t, other).Derive("x")) || !bytes.Equal(k.Accepted().Derive("x"), mustLoad(t, digits).Derive("x")) {
			t.Errorf("%q was misread", text)
		}
		err := k.Save(path)
		if saved, _ := os.ReadFile(path); err != nil || string(saved) != want {
			t.Errorf("%q was saved as %q, %v", text, saved, err)
		}
	}
}

func TestTLSJoinsNeighbouringStepsOfAChange(t *testing.T) {
	steps := []string{digits, digits + " accept " + other, other + " accept " + digits, other}
	for from := range steps {
		for to := range steps {
			err := errors.Join(shake(t, mustLoad(t, steps[from]).TLS(), mustLoad(t, steps[to]).TLS()))
			if neighbours := max(from-to, to-from) <= 1; neighbours != (err == nil) {
				t.Errorf("from step %d to step %d: %v", from, to, err)
			}
		}
	}
}

func TestDeriveDependsOnKeyAndPurpose(t *testing.T) {
	a, b := key.Generate(), key.Generate()
	if bytes.Equal(a.Derive("x"), a.Derive("y")) || bytes.Equal(a.Derive("x"), b.Derive("x")) {
		t.Error("two derived secrets are equal")
	}
}

func TestPrintingHidesTheSecret(t *testing.T) {
	k, err := load(t, digits)
	if err != nil {
		t.Fatal(err)
	}
	if text := fmt.Sprintf("%v %+v %#v", k, k, k); strings.Contains(text, "29 30 31") || strings.Contains(text, "0x1e, 0x1f") {
		t.Errorf("printed %s", text)
	}
}

// shake returns each side's verdict on a TLS handshake.
func shake(t *testing.T, client, server *tls.Config) (clientErr, serverErr error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	done := make(chan error)
	go func() { done <- tls.Client(near, client).Handshake() }()
	serverErr = tls.Server(far, server).Handshake()
	return <-done, serverErr
}

func TestTLSAdmitsOnlyHoldersOfTheKey(t *testing.T) {
	ours := key.Generate()
	named := ours.TLS()
	named.ServerName = "any.host.example"
	if clientErr, serverErr := shake(t, named, ours.TLS()); clientErr != nil || serverErr != nil {
		t.Errorf("same key: %v, %v", clientErr, serverErr)
	}

	stranger := key.Generate().TLS()
	stranger.VerifyConnection = nil
	if clientErr, _ := shake(t, ours.TLS(), stranger); clientErr == nil {
		t.Error("the client took a server with another key")
	}
	if _, serverErr := shake(t, stranger, ours.TLS()); serverErr == nil {
		t.Error("the server took a client with another key")
	}
	stranger.Certificates = nil
	if _, serverErr := shake(t, stranger, ours.TLS()); serverErr == nil {
		t.Error("the server took a client with no certificate")
	}
}
