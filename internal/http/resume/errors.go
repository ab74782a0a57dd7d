package resume

import (
	"errors"
	"fmt"
)

// CodeNoModel is the code of the [Reply] to a request for a model that no gateway has.
const CodeNoModel = "model_not_found"

var (
	// ErrUnreachable means that no gateway answered.
	ErrUnreachable = errors.New("no gateway answered")
	// ErrMalformed means that a stream held something that a gateway does not send.
	ErrMalformed = errors.New("malformed stream")
	// ErrSuperseded means that the caller seems to have sent the request again, and that try has taken over.
	ErrSuperseded = errors.New("another try of the same request has taken over")

	errSilent    = errors.New("the gateway fell silent")
	errAllSilent = errors.New("every gateway fell silent")
	errLostAgain = errors.New("each gateway that accepted it was lost too")
)

// LostError means that an accepted stream lost its gateway, and no other took it on.
type LostError struct {
	// Answer is what the last search for a gateway gave.
	Answer error
}

func (e *LostError) Error() string {
	return fmt.Sprintf("the stream lost its gateway and could not be resumed: %v", e.Answer)
}

// FailedError is the error event with which a gateway ended a stream.
type FailedError struct {
	Cause
	// Data is the event's JSON.
	Data []byte
}

func (e *FailedError) Error() string { return e.Message }

// Cause is the content of an error in OpenAI's shape.
type Cause struct {
	Type, Code, Message string
}
