package openai

import (
	"cmp"
	"errors"
	"net/http"

	"fernhollow.example/baton"
)

// probe returns the check behind a path that needs no key, or nil.
func (s *Server) probe(path string) func() error {
	switch path {
	case "/health":
		return func() error { return nil }
	case "/livez":
		return s.checkLive
	case "/ready":
		return s.checkForBalancer
	case "/readyz":
		return s.checkServing
	}
	return nil
}

// checkLive does not return while the gateway is stuck, which fails the probe.
func (s *Server) checkLive() error {
	s.pulses.latest()
	return nil
}

func (s *Server) checkForBalancer() error {
	err := s.balancers.tell(s.checkRoom())
	if err == nil {
		s.gateway.ExpectRequests(readyHolds)
	}
	return err
}

func (s *Server) checkRoom() error {
	err := cmp.Or(s.checkTokenizer(), s.gateway.Ready())
	if used, capacity := s.connections.requests.common.Usage(); err == nil && used >= capacity {
		return errNoConnection
	}
	if err == nil && s.writers.throttle.ration.crowded.Load() {
		return errNoNetwork
	}
	return err
}

// checkServing passes when the cluster is merely full, or every gateway would be taken out at once.
func (s *Server) checkServing() error {
	if err := cmp.Or(s.checkTokenizer(), s.gateway.Ready()); !errors.Is(err, baton.ErrOverloaded) {
		return err
	}
	return nil
}

func answerProbe(w http.ResponseWriter, r *http.Request, check func() error) error {
	if err := requireMethod(w, r, http.MethodGet); err != nil {
		return err
	}
	if err := check(); err != nil {
		return err
	}
	writeJSON(w, http.StatusOK, []byte(`{"status":"ok"}`))
	return nil
}
