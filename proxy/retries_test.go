package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/verify/known"
)

// duel has a client retry at a given try of its first request, whose first gateway is lost as given.
// It returns an error unless the retry completes.
func duel(t *testing.T, lose func(*http.Request), sameProxy bool, retryAt int) error {
	t.Helper()
	var mu sync.Mutex
	var running chan struct{} // is closed by the next try
	due, tries := make(chan struct{}), 0
	gateway := func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			http.NotFound(w, r)
			return
		}
		mu.Lock()
		if tries++; running != nil {
			close(running)
		}
		cut, try := make(chan struct{}), tries
		running = cut
		mu.Unlock()
		_ = http.NewResponseController(w).Flush()
		if try == retryAt {
			close(due)
		}
		if try == 1 {
			lose(r)
			return
		}
		select {
		case <-cut:
			fmt.Fprintln(w, keepalive.Superseded)
		case <-time.After(1500 * time.Millisecond):
			fmt.Fprint(w, keepalive.Comment)
			_ = http.NewResponseController(w).Flush()
		}
		select {
		case <-cut:
			fmt.Fprintln(w, keepalive.Superseded)
		case <-time.After(2 * time.Second): // by when a silent first try has moved
			fmt.Fprint(w, tokenEvent, "data: [DONE]\n\n")
		}
	}
	urls := []string{serve(t, gateway), serve(t, gateway)}
	_, first := start(t, urls...)
	second := first
	if !sameProxy {
		_, second = start(t, urls...)
	}
	const body = `{"model":"fake","prompt":"Hi","stream":true,"seed":1,"top_p":1,"user":"a","temperature":1,"max_tokens":9,"n":1}`
	ticket := []string{"Baton-Ticket", fmt.Sprint(time.Now().Unix(), "-mine")}
	defer begin(t, http.MethodPost, first+completionsPath, body, ticket...).Body.Close()
	<-due
	if retry := post(t, second, body, ticket...); retry.cut || retry.status != http.StatusOK {
		return fmt.Errorf("the retry got %v", retry)
	}
	return nil
}

func fallSilent(r *http.Request) {
	select {
	case <-r.Context().Done():
	case <-time.After(10 * time.Second):
	}
}

func TestARetryOutlastsAFirstTryThatWasResumed(t *testing.T) {
	t.Parallel()
	t.Run("after a drain", func(t *testing.T) { must(t, duel(t, func(*http.Request) {}, false, 2)) })
	t.Run("after a pause", func(t *testing.T) { must(t, duel(t, fallSilent, true, 2)) })
	t.Run("during a pause", func(t *testing.T) { must(t, duel(t, fallSilent, true, 1)) })
}

func TestATryThatHadATokenEarnsItsRetryNoResume(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	third := make(chan struct{})
	gateway := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			http.NotFound(w, r)
			return
		}
		try := tries.Add(1)
		fmt.Fprint(w, tokenEvent)
		_ = http.NewResponseController(w).Flush()
		if try > 2 {
			fmt.Fprint(w, "data: [DONE]\n\n")
			return
		}
		select {
		case <-third:
			fmt.Fprintln(w, keepalive.Superseded)
		case <-r.Context().Done():
		}
	})
	_, proxy := start(t, gateway)
	ticket := []string{"Baton-Ticket", fmt.Sprint(time.Now().Unix(), "-mine")}
	var last *bufio.Reader
	for range 2 {
		reply := begin(t, http.MethodPost, proxy+completionsPath, `{"model":"fake","prompt":"Hi","stream":true}`, ticket...)
		defer reply.Body.Close()
		last = bufio.NewReader(reply.Body)
		_, err := last.ReadString('{') // its token
		must(t, err)
	}
	close(third) // as if it had come through another proxy
	if _, _ = io.Copy(io.Discard, last); tries.Load() != 2 {
		t.Error("the second try was resumed, which would cut the third")
	}
}

func TestKnownARetryAtAnotherProxyLosesToItsFirstTry(t *testing.T) {
	t.Parallel()
	known.Fails(t, "abandoned-try-fails-its-retry", duel(t, fallSilent, false, 2))
}
