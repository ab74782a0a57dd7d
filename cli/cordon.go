package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/typo"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/opinion"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/wire"
)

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
	Force bool `env:"-" help:"Go on even if nothing runs there, if a machine there has vanished, or if no gateway or no replica of some stage would be left."`
	nodeTargetFlags
}

func (c *cordonCommand) Validate() error { return c.check() }

func (c *cordonCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reachNodes(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	census, err := c.survey(ctx, target)
	if err == nil {
		_, err = c.cordon(ctx, target, census, stdout)
	}
	return err
}

// trialPatience outlasts the 2.5 s in which a gateway judges a new stage.
const trialPatience = 4 * time.Second

// survey fails for a caller that could not follow a cordon's progress, as with the wrong --tls, so that it changes nothing.
func (c *cordonCommand) survey(ctx context.Context, target *target) (control.Census, error) {
	if err := needControls(target.report); err != nil {
		return control.Census{}, err
	}
	question := control.Question{Place: c.place(), VanishedAreOff: c.Force, Stages: !c.Force}
	census, err := target.askAll(ctx, question)
	for began := time.Now(); err == nil && census.Untried > 0 && time.Since(began) < trialPatience; {
		time.Sleep(progressInterval)
		census, err = target.askAll(ctx, question)
	}
	if err == nil && len(census.Gateways)+len(census.There) == 0 && len(census.Silent) > 0 {
		err = fmt.Errorf("no gateway answers: %w", census.Silent[0])
	}
	return census, err
}

// cordon returns the processes at the place, once it has no work.
func (c *cordonCommand) cordon(ctx context.Context, target *target, census control.Census, stdout io.Writer) ([]directory.Record, error) {
	place := c.place()
	controls, err := control.Update(ctx, target.directory, census.Newest, func(controls *control.Controls) error {
		if err := checkCordon(target.report, census, place, *controls); err != nil && !c.Force && !slices.Contains(controls.Cordons, place) {
			return err
		}
		controls.SetCordon(place, true)
		return nil
	})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(stdout, "%s is cordoned\n", place)
	question := control.Question{Place: place, Controls: controls, VanishedAreOff: c.Force}
	if census, err = target.confirm(ctx, question, stdout, census.Expected...); err != nil {
		return nil, fmt.Errorf("%s stays cordoned, and may still have work: %w", place, err)
	}
	_, err = fmt.Fprintf(stdout, "%s has no work\n", place)
	return census.There, err
}

func checkCordon(report status.Report, census control.Census, place control.Place, controls control.Controls) error {
	if len(report.At(place))+len(census.There)+len(census.Expected)+len(census.Vanished) == 0 {
		return fmt.Errorf("%w; --force cordons it anyway", unknownPlace(report, place))
	}
	if last := asFound(report, census, place).LastAt(place, controls); len(last) > 0 {
		return errLast(place, last[0])
	}
	return nil
}

// asFound gives the benefit of any doubt to the processes at the place, and to none of their peers.
func asFound(report status.Report, census control.Census, place control.Place) status.Report {
	report.Endpoints = slices.DeleteFunc(slices.Clone(report.Endpoints), func(p status.Process) bool {
		usable, known := census.Usable[opinion.Key(p.Name, p.Epoch)]
		return known && !usable && !place.Has(p.Host, p.Zone)
	})
	return report.WithoutPeers(census.Unheard, place).WithAbsent(slices.Concat(census.Absent, census.Vanished))
}

func errLast(place control.Place, job string) error {
	return fmt.Errorf("%s has the last %s, so new requests would be refused; --force goes on anyway", place, job)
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

type uncordonCommand struct {
	placeFlags
	nodeTargetFlags
}

func (c *uncordonCommand) Validate() error { return c.check() }

func (c *uncordonCommand) Run(ctx context.Context, stdout io.Writer) error {
	target, err := c.reachNodes(ctx)
	if err != nil {
		return err
	}
	defer target.close()
	place := c.place()
	there := target.report.At(place)
	census, err := target.askAll(ctx, control.Question{Place: place})
	if err != nil {
		return err
	}
	controls, err := control.Update(ctx, target.directory, census.Newest, func(controls *control.Controls) error {
		if len(there)+len(census.There) == 0 && !slices.Contains(controls.Cordons, place) {
			return fmt.Errorf("%w, and it is not cordoned", unknownPlace(target.report, place))
		}
		controls.SetCordon(place, false)
		return nil
	})
	if err != nil {
		return err
	}
	if census, err = target.confirm(ctx, control.Question{Controls: controls}, io.Discard); err != nil {
		return fmt.Errorf("the cordon of %s is lifted, but some gateway may still obey it: %w", place, err)
	}
	if slices.Contains(census.Newest.Cordons, place) {
		return fmt.Errorf("%s has been cordoned again meanwhile", place)
	}
	fmt.Fprintf(stdout, "%s is uncordoned\n", place)
	for _, other := range controls.Cordons {
		if slices.ContainsFunc(there, func(p status.Process) bool { return other.Has(p.Host, p.Zone) }) {
			fmt.Fprintf(stdout, "%s is still cordoned\n", other)
		}
	}
	return nil
}
