package model

// Interpreter is a [Tokenizer] that gives a request's [Fields] their meaning. It must be safe for
// concurrent use. Errors are as for a [FallibleTokenizer], and one that begins with a field's name
// and a colon blames that field.
type Interpreter interface {
	// CheckFields refuses values that the model cannot honour. It is called before the others, for
	// each request that has fields, except for a resume whose fields have passed it at some gateway.
	CheckFields(fields Fields) error
	// EncodeRequest takes the place of EncodeChat.
	EncodeRequest(messages []ChatMessage, fields Fields) ([]Token, error)
	// NewParser starts to read the reply to a chat. It returns nil if the reply is plain text.
	NewParser(prompt []Token, fields Fields) (Parser, error)
}

// ChatMessage is a [Message] with all that a chat's history may say.
type ChatMessage struct {
	Message
	// Reasoning and ToolCalls are the assistant's. Only a model that declares "tools" gets calls.
	Reasoning string
	ToolCalls []ToolCall
	// ToolCallID says which call a message of the role "tool" answers.
	ToolCallID string
}

// ToolCall is one call of a function.
type ToolCall struct {
	ID, Name string
	// Arguments should be JSON, but is whatever the model wrote.
	Arguments string
}

// Parser turns the tokens of one reply into deltas. Those must depend only on the prompt, the fields
// and the tokens so far, because a resumed reply is parsed again from its start. An error fails the reply.
type Parser interface {
	// Parse returns the deltas of each of the next tokens. It may hold text back for a later token.
	Parse(tokens []Token) ([][]Delta, error)
	// Flush returns what is still held back when the reply ends.
	Flush() ([]Delta, error)
	// Close frees the parser.
	Close()
}

// Delta is a piece of a reply. Its text may end, or begin, within a UTF-8 character.
type Delta struct {
	Kind DeltaKind
	Text string
}

// DeltaKind says which part of a reply a [Delta] adds to.
type DeltaKind uint8

// The kinds of delta.
const (
	DeltaText      DeltaKind = iota
	DeltaReasoning           // text that is not part of the answer
	DeltaCall                // begins a tool call, and has the whole name of its function
	DeltaArguments           // adds to the arguments of the latest call
	DeltaEnd                 // ends the reply with this token, and has no text
)

// EncodeRequest returns the tokens of a chat. A tokenizer that is no [Interpreter] gets only roles and contents.
func EncodeRequest(tokenizer Tokenizer, messages []ChatMessage, fields Fields) ([]Token, error) {
	if interpreter, ok := tokenizer.(Interpreter); ok {
		return interpreter.EncodeRequest(messages, fields)
	}
	plain := make([]Message, len(messages))
	for i, message := range messages {
		plain[i] = message.Message
	}
	return EncodeChat(tokenizer, plain)
}
