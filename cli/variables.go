package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/internal/base/typo"
)

const variablePrefix = "BATON_"

// serviceLink matches what Kubernetes sets for each service, such as BATON_PORT=tcp://10.0.0.1:8080.
var serviceLink = regexp.MustCompile(`^\w*_(SERVICE_HOST=|SERVICE_PORT\w*=|PORT=\w+://|PORT_\d+_(TCP|UDP|SCTP))`)

// checkVariables refuses a variable that no command takes, if it is close to one that this command
// takes and lacks. Other unknown ones may be an engine's, or a later version's.
func checkVariables(parsed *kong.Context, environment []string) error {
	// One environment may serve several commands, and programs with other models.
	known := slices.Concat(variablesOf(parsed.Model.Node), variablesOf(kong.Must(&Builtin{}, kong.DefaultEnvars("BATON")).Model.Node))
	wanted := lackingVariables(parsed, environment)
	for _, setting := range environment {
		name, value, _ := strings.Cut(setting, "=")
		rest, ours := strings.CutPrefix(strings.ToUpper(name), variablePrefix)
		if !ours || value == "" || slices.Contains(known, name) {
			continue
		}
		// The prefix counts as one letter, so that a name as short as TLS may have a slip.
		if meant, _ := typo.Meant("."+rest, wanted); meant != "" && !serviceLink.MatchString(setting) {
			return fmt.Errorf("unknown variable %s: did you mean %s%s?", name, variablePrefix, meant[1:])
		}
	}
	return nil
}

func variablesOf(command *kong.Node) (names []string) {
	for _, flag := range command.Flags {
		names = append(names, flag.Envs...)
	}
	for _, child := range command.Children {
		names = append(names, variablesOf(child)...)
	}
	return names
}

// lackingVariables returns those of the command's flags that neither the environment nor the command line sets, with a dot for the prefix.
func lackingVariables(parsed *kong.Context, environment []string) (names []string) {
	for _, flag := range parsed.Flags() {
		given := slices.ContainsFunc(parsed.Path, func(step *kong.Path) bool { return step.Flag == flag })
		for _, name := range flag.Envs {
			set := slices.ContainsFunc(environment, func(setting string) bool { return strings.HasPrefix(setting, name+"=") })
			if rest, ours := strings.CutPrefix(name, variablePrefix); ours && !given && !set {
				names = append(names, "."+rest)
			}
		}
	}
	return names
}
