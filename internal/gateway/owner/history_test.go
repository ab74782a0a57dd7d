package owner

import (
	"testing"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

// A key pays for such a document only once.
func TestGenerationsOfOneDocumentKeepOneCopy(t *testing.T) {
	o, document := &Owner{historyPool: blocks.NewPool(model.TokenBytes)}, make([]model.Token, 1000)
	first, second := o.newHistory(document), o.newHistory(append(document, 1))
	if &first.At(500)[0] != &second.At(500)[0] {
		t.Error("each has its own")
	}
}
