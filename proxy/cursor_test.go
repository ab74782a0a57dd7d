package proxy

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestTheCursorOfAStreamThatWaitsIsRenewed(t *testing.T) {
	d := newDirect(t, 2*time.Second)
	_, proxy := start(t, d.url)
	t.Run("at a gateway", func(t *testing.T) { expectRenewal(t, d.url) })
	t.Run("through a proxy", func(t *testing.T) { expectRenewal(t, proxy) })
}

func expectRenewal(t *testing.T, url string) {
	t.Helper()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":5,"ignore_eos":true,"stream":true,"resumable":true}`
	reply := begin(t, http.MethodPost, url+completionsPath, body, "Baton-Cursor", "keep")
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if cursor, ok := strings.CutPrefix(lines.Text(), ": cursor "); ok && cursor != reply.Header.Get("Baton-Cursor") {
			return
		}
	}
	t.Error("no comment had a new cursor")
}

func TestAResumeBringsTheRenewedCursor(t *testing.T) {
	t.Parallel()
	brought := make(chan string, 1)
	_, proxy := start(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch cursor := r.Header.Get("Last-Event-ID"); {
		case r.URL.Path == "/pulse":
			http.NotFound(w, r)
		case cursor != "":
			brought <- cursor
			fmt.Fprint(w, "data: [DONE]\n\n")
		case r.Method == http.MethodPost:
			fmt.Fprint(w, tokenEvent, ": cursor renewed\n")
		}
	}))
	post(t, proxy, `{"model":"fake","prompt":"Hi","stream":true}`)
	if cursor := <-brought; cursor != "renewed" {
		t.Errorf("the resume brought the cursor %q", cursor)
	}
}
