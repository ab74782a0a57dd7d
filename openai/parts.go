package openai

import (
	"net/http"
	"strconv"
)

// This file writes a JSON reply. One with long lists can be ten times the size of what it is made from,
// so it is formatted only as fast as its client reads.

// spill takes a reply so far, and returns the buffer to go on with. It may have written the rest.
type spill func([]byte) []byte

func keepAll(part []byte) []byte { return part }

func spillTo(write func([]byte)) spill {
	return func(part []byte) []byte {
		if len(part) < writeBytes {
			return part
		}
		write(part)
		return part[:0]
	}
}

// format returns the end of a reply, and gives each earlier part to a spill. It must do the same each time.
type format func(spill) []byte

// writeInParts formats a long reply twice, the first time to learn its length.
func writeInParts(w http.ResponseWriter, reply format) {
	spilt := 0
	end := reply(spillTo(func(part []byte) { spilt += len(part) }))
	beginJSON(w, http.StatusOK, spilt+len(end)+1)
	write := func(part []byte) { _, _ = w.Write(part) } // a client that has left needs no answer
	if spilt > 0 {
		end = reply(spillTo(write))
	}
	write(append(end, '\n'))
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	beginJSON(w, status, len(body)+1)
	_, _ = w.Write(append(body, '\n')) // a client that has left needs no answer
}

func beginJSON(w http.ResponseWriter, status, length int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(length))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
}

// appendLongList is appendList with a spill after each item.
func appendLongList[T any](dst []byte, items []T, spill spill, appendItem func([]byte, T) []byte) []byte {
	return appendList(dst, items, func(dst []byte, item T) []byte { return spill(appendItem(dst, item)) })
}
