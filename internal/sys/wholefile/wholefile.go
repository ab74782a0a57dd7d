// Package wholefile replaces a file so that a reader, also after a power cut, finds all of the old one or all of the new.
package wholefile

import (
	"errors"
	"os"
)

// Replace writes a draft, whose name no other writer may use, and renames it.
func Replace(path, draft string, text []byte) error {
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return os.Rename(draft, path)
}
