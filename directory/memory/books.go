package memory

import (
	"bytes"
	"context"
	"strings"

	"fernhollow.example/baton/directory"
)

// Books implements [directory.BookStore].
func (d *Directory) Books(_ context.Context, prefix string, known int64) (map[string]directory.StoredBook, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	found := map[string]directory.StoredBook{}
	for name, book := range d.books {
		if book.Version <= known {
			book.Value = nil
		}
		if strings.HasPrefix(name, prefix) {
			found[name] = directory.StoredBook{Version: book.Version, Value: bytes.Clone(book.Value)}
		}
	}
	return found, nil
}

// SwapBook implements [directory.BookStore].
func (d *Directory) SwapBook(_ context.Context, name string, version int64, value []byte) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.books[name].Version != version {
		return false, nil
	}
	d.bookVersion++
	if d.books[name] = (directory.StoredBook{Version: d.bookVersion, Value: bytes.Clone(value)}); len(value) == 0 {
		delete(d.books, name)
	}
	return true, nil
}
