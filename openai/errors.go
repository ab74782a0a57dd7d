package openai

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"fernhollow.example/baton"
)

// retryAfter is the seconds that a refused client is told to wait. Room frees up and stages join
// within about that time.
const retryAfter = "1"

// apiError is an error as the client sees it.
type apiError struct {
	status  int
	code    string
	param   string // the field at fault, if one is
	message string
}

func (e *apiError) Error() string { return e.message }

func newError(status int, code, format string, args ...any) *apiError {
	return &apiError{status: status, code: code, message: fmt.Sprintf(format, args...)}
}

// badField returns a 400 whose message is the field's name followed by the complaint.
func badField(name, code, format string, args ...any) *apiError {
	return &apiError{http.StatusBadRequest, code, name, name + " " + fmt.Sprintf(format, args...)}
}

func overloaded(cause string) *apiError {
	return newError(http.StatusTooManyRequests, "overloaded", "overloaded: %s", cause)
}

func unknownPath(path string) *apiError {
	return newError(http.StatusNotFound, "unknown_url",
		"%.100q is not served; use /v1/completions, /v1/chat/completions or /v1/models", path)
}

func unknownModel(asked, served string) *apiError {
	err := newError(http.StatusNotFound, "model_not_found", "model %.100q does not exist; this cluster serves %q", asked, served)
	err.param = "model"
	return err
}

// explain describes an error that came before acceptance.
func explain(err error) *apiError {
	if known, ok := errors.AsType[*apiError](err); ok {
		return known
	}
	switch {
	case errors.Is(err, baton.ErrNoLiveStage):
		return newError(http.StatusServiceUnavailable, "no_live_stage", "%v", err)
	case errors.Is(err, baton.ErrDraining), errors.Is(err, baton.ErrStopped):
		return newError(http.StatusServiceUnavailable, "draining", "%v", err)
	case errors.Is(err, baton.ErrOverloaded):
		return newError(http.StatusTooManyRequests, "overloaded", "%v", err)
	case errors.Is(err, baton.ErrOtherModel):
		return newError(http.StatusConflict, "other_model", "%v", err)
	case errors.Is(err, baton.ErrInvalidRequest):
		return newError(http.StatusBadRequest, "invalid_request", "%v", err)
	}
	return failure(err)
}

// failure describes the error that ended an accepted generation.
func failure(err error) *apiError {
	code := "generation_failed"
	switch {
	case errors.Is(err, baton.ErrStalled):
		code = "stalled"
	case errors.Is(err, baton.ErrDiverged):
		code = "diverged"
	case errors.Is(err, baton.ErrStopped):
		code = "gateway_stopped"
	}
	return newError(http.StatusInternalServerError, code, "%v", err)
}

func (e *apiError) appendJSON(dst []byte) []byte {
	kind, param := "invalid_request_error", []byte("null")
	switch {
	case e.status == http.StatusTooManyRequests:
		kind = "rate_limit_error"
	case e.status >= http.StatusInternalServerError:
		kind = "server_error"
	}
	if e.param != "" {
		param = quote(e.param)
	}
	return fmt.Appendf(dst, `{"error":{"message":%s,"type":"%s","param":%s,"code":"%s"}}`, quote(e.message), kind, param, e.code)
}

func (e *apiError) write(w http.ResponseWriter) {
	switch e.status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", retryAfter)
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, e.status, e.appendJSON(nil))
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	body = append(body, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_, _ = w.Write(body) // a client that has left needs no answer
}
