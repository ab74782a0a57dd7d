// Baton runs a pipelined model as stage processes that can join, leave, die or move while the
// generations that run through them go on.
package main

import "fernhollow.example/baton/cli"

func main() { cli.Main(&cli.Builtin{}) }
