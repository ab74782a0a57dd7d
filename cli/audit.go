package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
)

type auditCommand struct {
	Dirs      []string      `arg:"" name:"dir" type:"existingdir" help:"Folders with the records that nodes wrote under --audit."`
	Tolerance time.Duration `help:"How far the wall clocks of two machines may be apart. Not applied within one machine."`
	Faults    string        `type:"existingfile" placeholder:"FILE" help:"A JSON array of the faults that were injected."`
	Partial   bool          `help:"There may have been other faults too, so take a gateway's word for why it left a stage."`
	Permit    time.Duration `default:"120ms" help:"The gateways' --permit. A shorter pause excuses no step that ran twice."`
	JSON      bool          `name:"json" help:"Print the report as JSON."`
}

func (c auditCommand) Run(stdout io.Writer) error {
	if c.Tolerance < 0 {
		return fmt.Errorf("--tolerance is %v, want 0 or more", c.Tolerance)
	}
	options := audit.Options{Tolerance: c.Tolerance, AllFaults: c.Faults != "" && !c.Partial, Accounts: !c.Partial, AllRecords: true, Permit: c.Permit}
	if c.Faults != "" {
		var err error
		if options.Faults, err = audit.LoadFaults(c.Faults); err != nil {
			return fmt.Errorf("--faults: %w", err)
		}
	}
	report, err := audit.Check(c.Dirs, options)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(stdout).Encode(report)
	} else {
		_, err = fmt.Fprintln(stdout, report)
	}
	if err == nil && !report.OK() {
		return errors.New("the record shows a broken promise")
	}
	return err
}
