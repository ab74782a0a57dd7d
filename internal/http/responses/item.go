package responses

import "fmt"

// The statuses of a response and of its items.
const inProgress, completed, incomplete = "in_progress", "completed", "incomplete"

// kind has the names that differ between the kinds of items in a response's output.
type kind struct {
	name, idPrefix string
	// textEvents and partEvents begin the names of events. A call has no part.
	textEvents, partEvents string
	partIndex              string
}

var (
	messageKind = &kind{"message", "msg", "response.output_text", "response.content_part", "content_index"}
	// Reasoning is given as a summary, which is the form that the SDKs show.
	reasoningKind = &kind{"reasoning", "rs", "response.reasoning_summary_text", "response.reasoning_summary_part", "summary_index"}
	callKind      = &kind{name: "function_call", idPrefix: "fc", textEvents: "response.function_call_arguments"}
)

type item struct {
	kind         *kind
	index        int
	id, status   string
	callID, name string
	text         prose // or a call's arguments
}

func (r *Reply) openItem(it *item) *item {
	it.index, it.status = len(r.items), inProgress
	it.id = fmt.Sprintf("%s_%s_%d", it.kind.idPrefix, r.id, it.index)
	r.items = append(r.items, it)
	r.emit("response.output_item.added", members{"output_index": it.index, "item": it.object()})
	if it.kind != callKind {
		r.emit(it.kind.partEvents+".added", it.event("part", it.part()))
	}
	return it
}

func (r *Reply) extend(it *item, text string) {
	it.text, r.size = append(it.text, text...), r.size+len(text)
	if text != "" && r.Stream {
		r.emit(it.kind.textEvents+".delta", it.textEvent("delta", text))
	}
}

func (r *Reply) closeItem(it *item, status string) {
	if it == nil {
		return
	}
	it.status = status
	if it.kind == callKind {
		event := it.event("arguments", it.text)
		event["name"] = it.name
		r.emit(it.kind.textEvents+".done", event)
	} else {
		r.emit(it.kind.textEvents+".done", it.textEvent("text", it.text))
		r.emit(it.kind.partEvents+".done", it.event("part", it.part()))
	}
	r.emit("response.output_item.done", members{"output_index": it.index, "item": it.object()})
}

func (it *item) event(name string, value any) members {
	event := members{"item_id": it.id, "output_index": it.index, name: value}
	if it.kind != callKind {
		event[it.kind.partIndex] = 0
	}
	return event
}

func (it *item) textEvent(name string, text any) members {
	event := it.event(name, text)
	if it.kind == messageKind {
		event["logprobs"] = []members{}
	}
	return event
}

func (it *item) part() members {
	if it.kind == reasoningKind {
		return members{"type": "summary_text", "text": it.text}
	}
	return members{"type": "output_text", "text": it.text, "annotations": []members{}, "logprobs": []members{}}
}

func (it *item) object() members {
	object, parts := members{"id": it.id, "type": it.kind.name, "status": it.status}, []members{}
	if it.status != inProgress {
		parts = append(parts, it.part())
	}
	switch it.kind {
	case callKind:
		object["call_id"], object["name"], object["arguments"] = it.callID, it.name, it.text
	case reasoningKind:
		object["summary"], object["encrypted_content"] = parts, "" // without it, the AI SDK leaves the item out of the next turn
	default:
		object["role"], object["content"] = "assistant", parts
	}
	return object
}
