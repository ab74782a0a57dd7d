package cli

import (
	"fmt"
	"regexp"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
)

// helpGroups gives the headings in --help.
var helpGroups = kong.Groups{
	"local":    "A cluster on this machine:",
	"any":      "Any cluster:",
	"machines": "On real machines:",

	"traffic":   "Traffic:",
	"model":     "Model (the same on every stage and gateway):",
	"node":      "Every stage and gateway:",
	"gateway":   "Gateways:",
	"stage":     "Stages:",
	"directory": "Directory:",
}

// decimalComma finds a comma that does not group thousands. ParseBytes would read 1,5GiB as 15GiB.
var decimalComma = regexp.MustCompile(`,(\d{0,2}|\d{4,})(\D|$)`)

// byteSize is a flag such as 4GiB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size == 0 || size > 1<<62 || decimalComma.Match(text) {
		return fmt.Errorf("%q is not a size such as 512MiB or 4GiB", text)
	}
	*b = byteSize(size)
	return nil
}

// within checks the range of a flag.
func within[T ~int | ~int64](flag string, value, least, most T) error {
	if value < least || value > most {
		return fmt.Errorf("--%s is %v, want %v to %v", flag, value, least, most)
	}
	return nil
}
