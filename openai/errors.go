package openai

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/model"
)

// A refused client is told to wait at least a second, and at most what the SDKs still honour.
const minRetryAfter, maxRetryAfter = time.Second, time.Minute

var errOldHTTP = newError(http.StatusUpgradeRequired, "http_1_1_required",
	"a stream needs HTTP/1.1, because over HTTP/1.0 one that is cut short looks complete; in nginx, set proxy_http_version 1.1")

// apiError is an error as the client sees it.
type apiError struct {
	status     int
	code       string
	param      string // the field at fault, if one is
	message    string
	retryAfter time.Duration
	cell       string // where the request would better go, if known
}

func (e *apiError) Error() string { return e.message }

func newError(status int, code, format string, args ...any) *apiError {
	return &apiError{status: status, code: code, message: fmt.Sprintf(format, args...)}
}

// badField returns a 400 whose message is the field's name followed by the complaint.
func badField(name, code, format string, args ...any) *apiError {
	return &apiError{status: http.StatusBadRequest, code: code, param: name, message: name + " " + fmt.Sprintf(format, args...)}
}

func overloaded(cause string) *apiError {
	return newError(http.StatusTooManyRequests, "overloaded", "overloaded: %s", cause)
}

func unknownPath(path string) *apiError {
	return newError(http.StatusNotFound, "unknown_url",
		"%.100q is not served; use /v1/completions, /v1/chat/completions, /v1/responses or /v1/models", path)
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
	if other, ok := errors.AsType[*baton.OtherCellError](err); ok {
		return &apiError{status: http.StatusMisdirectedRequest, code: "other_cell", message: err.Error(), cell: other.Cell}
	}
	switch {
	case errors.Is(err, baton.ErrNoLiveStage):
		return newError(http.StatusServiceUnavailable, "no_live_stage", "%v", err)
	case errors.Is(err, baton.ErrDraining), errors.Is(err, baton.ErrStopped):
		return newError(http.StatusServiceUnavailable, "draining", "%v", err)
	case errors.Is(err, baton.ErrOverloaded):
		refusal := &apiError{status: http.StatusTooManyRequests, code: "overloaded", message: err.Error()}
		if estimate, ok := errors.AsType[*baton.OverloadedError](err); ok {
			refusal.retryAfter = estimate.RetryAfter
		}
		return refusal
	case errors.Is(err, model.ErrBusy):
		return overloaded(err.Error())
	case errors.Is(err, model.ErrEngineLost):
		return newError(http.StatusServiceUnavailable, "no_tokenizer", "this gateway's tokenizer is not running")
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
	case errors.Is(err, baton.ErrPoisonous):
		return newError(http.StatusUnprocessableEntity, "poisonous_request", "%v", err)
	case errors.Is(err, baton.ErrTooLarge):
		return newError(http.StatusBadRequest, "request_too_large_for_stage", "%v", err)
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

func (e *apiError) isRefusal() bool {
	return e.status == http.StatusTooManyRequests || e.status == http.StatusServiceUnavailable
}

// mayPass reports whether the same request may be served if it is sent again.
func (e *apiError) mayPass() bool { return e.isRefusal() || e.status == http.StatusRequestTimeout }

func (e *apiError) write(w http.ResponseWriter) {
	switch {
	case e.isRefusal():
		wait := min(max(e.retryAfter, minRetryAfter), maxRetryAfter)
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(wait.Seconds()))))
	case e.status == http.StatusUnprocessableEntity:
		w.Header().Set("X-Should-Retry", "false")
	case e.status == http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case e.cell != "":
		w.Header().Set(ticket.CellHeader, e.cell)
	}
	if e.status == http.StatusServiceUnavailable {
		// A load balancer moves only new connections, so a client that kept this one would be refused again.
		w.Header().Set("Connection", "close")
	}
	writeJSON(w, e.status, e.appendJSON(nil))
}
