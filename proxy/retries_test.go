package proxy

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/verify/known"
)

// duel has a client retry after the proxy has resumed its first try, which lost its gateway as given.
// It returns an error unless the retry completes.
func duel(t *testing.T, lose func(*http.Request), sameProxy bool) error {
	t.Helper()
	var mu sync.Mutex
	var running chan struct{} // is closed by the next try
	resumed, tries := make(chan struct{}), 0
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
		switch try {
		case 1:
			lose(r)
			return
		case 2:
			close(resumed)
		}
		select {
		case <-cut:
			fmt.Fprintln(w, keepalive.Superseded)
		case <-time.After(1500 * time.Millisecond):
			fmt.Fprint(w, tokenEvent, "data: [DONE]\n\n")
		}
	}
	urls := []string{serve(t, gateway), serve(t, gateway)}
	_, first := start(t, urls...)
	second := first
	if !sameProxy {
		_, second = start(t, urls...)
	}
	const body = `{"model":"fake","prompt":"Hi","stream":true}`
	ticket := []string{"Baton-Ticket", fmt.Sprint(time.Now().Unix(), "-mine")}
	defer begin(t, http.MethodPost, first+completionsPath, body, ticket...).Body.Close()
	<-resumed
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
	t.Run("after a drain", func(t *testing.T) { must(t, duel(t, func(*http.Request) {}, false)) })
	t.Run("after a pause", func(t *testing.T) { must(t, duel(t, fallSilent, true)) })
}

func TestKnownARetryAtAnotherProxyLosesToItsFirstTry(t *testing.T) {
	t.Parallel()
	known.Fails(t, "abandoned-try-fails-its-retry", duel(t, fallSilent, false))
}
