package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/typo"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/wire"
)

const progressInterval = 500 * time.Millisecond

// placeFlags take nothing from the environment, where BATON_HOST and BATON_ZONE describe the caller's own machine.
type placeFlags struct {
	Host string `env:"-" help:"A host, as \"baton status\" shows it."`
	Zone string `env:"-" help:"A zone, as \"baton status\" shows it."`
}

func (f placeFlags) place() control.Place { return control.Place(f) }

func (f placeFlags) check() error {
	if (f.Host == "") == (f.Zone == "") {
		return errors.New("give either --host or --zone")
	}
	return nil
}

type cordonCommand struct {
	placeFlags
	Force bool `env:"-" help:"Go on even if nothing runs there, or if no gateway or no replica of some stage would be left."`
	nodeTargetFlags
}

func (c *cordonCommand) Validate() error { return c.check() }

func (c *cordonCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reachNodes(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	return c.cordon(ctx, target, stdout)
}

// cordon returns once the place has no work.
func (c *cordonCommand) cordon(ctx context.Context, target *target, stdout io.Writer) error {
	place := c.place()
	// Nothing is changed by a caller that could not then follow the progress, as with the wrong --tls.
	if progress, err := control.AskGateways(ctx, target.directory, target.dataPlane, place); err != nil {
		return err
	} else if err := needControls(target.report); err != nil {
		return err
	} else if progress.Answers == 0 && len(progress.Silent) > 0 {
		return fmt.Errorf("no gateway answers: %w", progress.Silent[0])
	}
	err := control.Update(ctx, target.directory, func(controls *control.Controls) error {
		if slices.Contains(controls.Cordons, place) {
			return nil
		}
		if err := checkCordon(target.report, place, *controls); err != nil && !c.Force {
			return err
		}
		controls.Cordons = append(controls.Cordons, place)
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is cordoned\n", place)
	return awaitNoWork(ctx, target, place, stdout)
}

func checkCordon(report status.Report, place control.Place, controls control.Controls) error {
	if len(report.At(place)) == 0 {
		return fmt.Errorf("%w; --force cordons it anyway", unknownPlace(report, place))
	}
	if last := report.LastAt(place, controls); len(last) > 0 {
		return fmt.Errorf("%s has the last %s, so new requests would be refused; --force goes on anyway", place, last[0])
	}
	return nil
}

func unknownPlace(report status.Report, place control.Place) error {
	var known []string
	for _, p := range report.Nodes() {
		known = append(known, control.Place{Host: p.Host}.String(), control.Place{Zone: p.Zone}.String())
	}
	if meant, _ := typo.Meant(place.String(), known); meant != "" && meant != (control.Place{}).String() {
		return fmt.Errorf("nothing runs in %s (did you mean %s?)", place, meant)
	}
	return fmt.Errorf("nothing runs in %s", place)
}

// needControls refuses a change that some gateway would ignore.
func needControls(report status.Report) error {
	for _, gateway := range report.Gateways {
		if gateway.Protocol < wire.Protocol {
			return fmt.Errorf("%s runs an earlier version of baton: finish the upgrade first", gateway.Name)
		}
	}
	return nil
}

// awaitNoWork rides out outages, and says what it waits for whenever that changes.
func awaitNoWork(ctx context.Context, target *target, place control.Place, stdout io.Writer) error {
	for said := ""; ; {
		select {
		case <-time.After(progressInterval):
		case <-ctx.Done():
			return fmt.Errorf("%s stays cordoned, and may still have work: %w", place, ctx.Err())
		}
		progress, err := control.AskGateways(ctx, target.directory, target.dataPlane, place)
		news := fmt.Sprintf("still there: streams %d, standbys %d", progress.Streams, progress.Copies)
		switch {
		case err != nil:
			news = fmt.Sprint("waiting: ", err)
		case progress.Done():
			_, err := fmt.Fprintf(stdout, "%s has no work\n", place)
			return err
		case len(progress.Silent) > 0:
			news += fmt.Sprint("; waiting: ", progress.Silent[0])
		case progress.Open > 0:
			news += fmt.Sprint("; gateways yet to hear of the cordon: ", progress.Open)
		}
		if news != said {
			fmt.Fprintln(stdout, news)
		}
		said = news
	}
}

type uncordonCommand struct {
	placeFlags
	nodeTargetFlags
}

func (c *uncordonCommand) Validate() error { return c.check() }

func (c *uncordonCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reach(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	place := c.place()
	there := target.report.At(place)
	var left []control.Place
	err = control.Update(ctx, target.directory, func(controls *control.Controls) error {
		if len(there) == 0 && !slices.Contains(controls.Cordons, place) {
			return fmt.Errorf("%w, and it is not cordoned", unknownPlace(target.report, place))
		}
		left = slices.DeleteFunc(controls.Cordons, func(p control.Place) bool { return p == place })
		controls.Cordons = left
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is uncordoned\n", place)
	for _, other := range left {
		if slices.ContainsFunc(there, func(p status.Process) bool { return other.Has(p.Host, p.Zone) }) {
			fmt.Fprintf(stdout, "%s is still cordoned\n", other)
		}
	}
	return nil
}
