package operator

import (
	"fmt"
	"net/http"
)

// Probes answer /livez and /readyz. A probe returns nil if all is well, and a nil probe always passes.
type Probes struct {
	// Live fails if the process should be restarted, and Ready while it should get no work.
	Live, Ready func() error
}

// serveProbe needs no token, since a kubelet or a load balancer has none. So a probe's error must hold no secret.
func serveProbe(probe func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if probe != nil {
			if err := probe(); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		fmt.Fprintln(w, "ok")
	}
}
