//go:build !linux

package socket

import (
	"errors"
	"os"
)

// Only Linux can fix a file's size. Elsewhere a peer could shrink a ring, and so crash its reader.

type mapping struct{ bytes []byte }

func createShared([16]byte, int) (*os.File, *mapping, error) { return nil, nil, errors.ErrUnsupported }
func openShared(ringName, int) (*mapping, error)             { return nil, errors.ErrUnsupported }
func (*mapping) close()                                      {}
