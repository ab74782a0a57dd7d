package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
)

type shareCommand struct {
	Shares []versionShare `arg:"" optional:"" name:"version=percent" help:"Such as 3f9a1c0e5b7d2468=10%. Versions with no share take the rest. With no argument, the shares are listed."`
	Clear  []string       `env:"-" placeholder:"VERSION" help:"Remove a version's share, which leaves it to each proxy's --share."`
	nodeTargetFlags
}

func (c *shareCommand) Validate() error {
	_, err := sharesByVersion(c.Shares)
	return err
}

func (c *shareCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reachNodes(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	shares := target.report.Controls.Shares
	if len(c.Shares)+len(c.Clear) > 0 {
		shares, err = c.set(ctx, target)
	}
	if err != nil {
		return err
	}
	for _, version := range slices.Sorted(maps.Keys(shares)) {
		fmt.Fprintf(stdout, "%s=%g%%\n", version, shares[version])
	}
	return nil
}

// set returns all shares, once every gateway has them.
func (c *shareCommand) set(ctx context.Context, target *target) (map[string]float64, error) {
	census, err := target.askAll(ctx, control.Question{})
	if err != nil {
		return nil, err
	}
	controls, err := control.Update(ctx, target.directory, census.Newest, func(controls *control.Controls) error {
		return c.change(controls, target.report)
	})
	if err != nil {
		return nil, err
	}
	if _, err := target.confirm(ctx, control.Question{Controls: controls}, io.Discard); err != nil {
		return nil, fmt.Errorf("the shares are stored, but some gateway may still have the old ones: %w", err)
	}
	return controls.Shares, nil
}

func (c *shareCommand) change(controls *control.Controls, report status.Report) error {
	shares := map[string]float64{}
	maps.Copy(shares, controls.Shares)
	for _, version := range c.Clear {
		version = strings.ToLower(strings.TrimSpace(version))
		if _, set := shares[version]; !set {
			return fmt.Errorf("%q has no share to clear", version)
		}
		delete(shares, version)
		controls.DecideShare(version)
	}
	models := modelsByVersion(report)
	for _, share := range c.Shares {
		if _, runs := models[share.version]; !runs {
			return fmt.Errorf("no stage or gateway has the version %s; these run: %s",
				share.version, cmp.Or(strings.Join(slices.Sorted(maps.Keys(models)), ", "), "none"))
		}
		shares[share.version] = share.percent
		controls.DecideShare(share.version)
	}
	totals := map[string]float64{}
	for version, model := range models {
		totals[model] += shares[version]
	}
	for _, share := range c.Shares {
		if model := models[share.version]; float32(totals[model]) > 100 { // float32 drops the sum's rounding error
			return fmt.Errorf("the shares of %s would add up to %.6g%%: lower or --clear the others in the same command", model, totals[model])
		}
	}
	controls.SetShares(shares, models)
	return needControls(report)
}

func modelsByVersion(report status.Report) map[string]string {
	models := map[string]string{}
	for _, p := range report.Nodes() {
		models[p.Model] = p.ModelName
	}
	return models
}

// versionShare is one argument of `share`, or one value of the proxy's --share.
type versionShare struct {
	version string
	percent float64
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
	*s = versionShare{parts[1], percent}
	return nil
}

func sharesByVersion(list []versionShare) (map[string]float64, error) {
	shares := map[string]float64{}
	for _, share := range list {
		if _, twice := shares[share.version]; twice {
			return nil, fmt.Errorf("a share names %s twice", share.version)
		}
		shares[share.version] = share.percent / 100
	}
	return shares, nil
}
