// Package operator serves what is for operators alone: metrics, profiles and the live page.
//
// A caller shows the operator's token in each request's Authorization header. Where a request
// comes from proves nothing, since behind a proxy every client is local. There is no cookie and no
// password prompt, so a browser never adds the token by itself, and another web page has nothing to
// ride on, even if it points its own DNS name at the server.
package operator

import (
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

// contentPolicy lets a page load and call only this server, and forbids framing it.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Config says what a process serves.
type Config struct {
	Token Token
	// AcceptedToken, if set, opens all that Token does. It is for while the cluster's key is being changed.
	AcceptedToken Token
	Metrics       http.Handler
	// OpenMetrics serves /metrics with no token. It is for a server that only loopback reaches.
	OpenMetrics bool
	// Probes is nil for a gateway, whose HTTP front has its own.
	Probes *Probes
	// Page has the live page's files, which hold no data and need no token. PageData has every path
	// under /live/. A stage has neither.
	Page, PageData http.Handler
}

// Handler returns the handler of every operator's path.
func Handler(config Config) http.Handler {
	closed := config.requireToken
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if config.OpenMetrics && !rebindable(r.Host) {
			config.Metrics.ServeHTTP(w, r)
		} else {
			closed(config.Metrics).ServeHTTP(w, r)
		}
	})
	for path, handler := range map[string]http.HandlerFunc{
		"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace,
	} {
		mux.Handle("/debug/pprof/"+path, closed(handler))
	}
	if config.Probes != nil {
		mux.Handle("GET /livez", serveProbe(config.Probes.Live))
		mux.Handle("GET /readyz", serveProbe(config.Probes.Ready))
	}
	if config.Page != nil {
		mux.Handle("/live/", closed(config.PageData))
		mux.Handle("/", config.Page)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Frame-Options", "DENY")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

// NewServer returns a server for a process that has no other HTTP server.
func NewServer(config Config, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: Handler(config), MaxHeaderBytes: 16 << 10, ReadTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

// rebindable reports whether a Host header has a DNS name, which any web page's owner can point here.
func rebindable(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	_, err := netip.ParseAddr(host)
	return err != nil && !strings.EqualFold(host, "localhost")
}

func (c Config) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case c.Token == "":
			http.Error(w, "this is for operators, and the process has no operator token: start it with --key or --operator-token",
				http.StatusForbidden)
		case !c.Token.shownBy(r) && !c.AcceptedToken.shownBy(r):
			w.Header().Set("WWW-Authenticate", "Bearer") // never Basic, which a browser would remember
			http.Error(w, `this is for operators: send the header "Authorization: Bearer TOKEN" with what "baton token" prints`,
				http.StatusUnauthorized)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// shownBy also takes the token as a password, because `go tool pprof` can send nothing else.
func (t Token) shownBy(r *http.Request) bool {
	_, shown, basic := r.BasicAuth()
	if scheme, rest, _ := strings.Cut(r.Header.Get("Authorization"), " "); !basic && strings.EqualFold(scheme, "Bearer") {
		shown = strings.TrimSpace(rest)
	}
	got, want := sha256.Sum256([]byte(shown)), sha256.Sum256([]byte(t))
	return t != "" && subtle.ConstantTimeCompare(got[:], want[:]) == 1
}
