package keeper

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/sys/wholefile"
)

// File keeps a model version's books in a gateway's folder, for a start with no directory or with a wiped one.
// Gateways may share the folder. It is not safe for concurrent use.
type File struct {
	path  string
	saved []byte
}

// NewFile takes the directory's location, since gateways of several clusters may share a folder.
func NewFile(folder, location, version string) *File {
	return &File{path: filepath.Join(folder, fmt.Sprintf("books-%.8x-%s", sha256.Sum256([]byte(location)), version))}
}

// Load returns the saved books by stage, or none.
func (f *File) Load() ([]book.Book, error) {
	stored, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var books []book.Book
	if err == nil {
		books, err = book.Decode(stored)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return books, nil
}

// Save writes the books, unless they are those that it last wrote.
func (f *File) Save(books []book.Book) error {
	stored := book.Encode(books...)
	if bytes.Equal(stored, f.saved) {
		return nil
	}
	err := wholefile.Replace(f.path, f.path+"."+rand.Text(), stored)
	if err == nil {
		f.saved = stored
	}
	return err
}
