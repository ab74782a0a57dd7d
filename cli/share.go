package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// versionShare is one value of the proxy's --share.
type versionShare struct {
	version string
	part    float64
}

// The percent sign is required, since 0.5 could mean half.
var shareText = regexp.MustCompile(`^\s*([0-9a-f]{16})\s*=\s*([0-9]*\.?[0-9]+)\s*%\s*$`)

func (s *versionShare) UnmarshalText(text []byte) error {
	parts := shareText.FindStringSubmatch(strings.ToLower(string(text)))
	if parts == nil {
		return fmt.Errorf(`%q is not like 3f9a1c0e5b7d2468=2.5%%: a version as "baton status" shows it, and a percentage with its sign`, text)
	}
	percent, err := strconv.ParseFloat(parts[2], 64)
	if err != nil || percent > 100 {
		return fmt.Errorf("%q is over 100%%", text)
	}
	*s = versionShare{parts[1], percent / 100}
	return nil
}

func sharesByVersion(list []versionShare) (map[string]float64, error) {
	shares := map[string]float64{}
	for _, share := range list {
		if _, twice := shares[share.version]; twice {
			return nil, fmt.Errorf("--share names %s twice", share.version)
		}
		shares[share.version] = share.part
	}
	return shares, nil
}
