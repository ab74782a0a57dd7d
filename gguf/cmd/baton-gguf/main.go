// Baton-gguf is the whole baton program around a GGUF model. See docs/gguf.md.
package main

import (
	"fmt"
	"os"

	"fernhollow.example/baton/cli"
	"fernhollow.example/baton/gguf"
)

func main() {
	command := ""
	if len(os.Args) > 1 {
		command = os.Args[1]
	}
	if command != gguf.TextCommand {
		cli.Main(&gguf.Flags{StageOnly: command == "stage"})
	} else if err := gguf.ServeText(os.Args[2:]); err != nil {
		fmt.Fprintf(os.Stderr, "baton: %v\n", err)
		os.Exit(1)
	}
}
