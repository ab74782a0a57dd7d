//go:build !linux

package external

import "os"

func ownProgram() (string, error) { return os.Executable() }

// Only Linux lets a process adopt orphans. Elsewhere the guard reaches only its process group.

func adoptOrphans() {}

func killDescendants() {}
