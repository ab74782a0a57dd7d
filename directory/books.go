package directory

import "context"

// BookStore is a [Directory] that also keeps the books of answers, against which stages check their engines.
// Each is a value of some kilobytes under a name, and needs no lease. On any other directory, a book lasts
// only while some process of the cluster runs, and cannot be cleared.
type BookStore interface {
	// Books returns those whose names have a prefix. It leaves out the values of versions up to known.
	Books(ctx context.Context, prefix string, known int64) (map[string]StoredBook, error)
	// SwapBook stores a value, or with none removes the book, if it still has a version. 0 stands for a missing book.
	// It reports whether that was so. After an error, the value may yet be stored.
	SwapBook(ctx context.Context, name string, version int64, value []byte) (bool, error)
}

// StoredBook is one value of a [BookStore].
type StoredBook struct {
	// Version is above that of every book that was written before, unless the directory has been wiped since.
	Version int64
	Value   []byte
}
