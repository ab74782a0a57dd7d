package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"fernhollow.example/baton/internal/operate/operator"
)

// tokenFlag names the operator's token.
type tokenFlag struct {
	OperatorToken string `type:"path" placeholder:"FILE" help:"The secret that opens the live page, profiles and metrics. Without it, the secret follows from --key and \"baton token\" prints it. A file of its own can be changed without a new key."`
}

// loadTokens returns a configuration that has only its tokens. With neither a file nor a key they
// are empty, and admit nobody.
func (f *tokenFlag) loadTokens(clusterKey keyFlag) (access operator.Config, err error) {
	if f.OperatorToken != "" {
		access.Token, err = operator.LoadToken(f.OperatorToken)
		return access, err
	}
	k, err := clusterKey.loadKey()
	if k == nil {
		return access, err
	}
	access.Token = operator.DeriveToken(k)
	if accepted := k.Accepted(); accepted != nil {
		access.AcceptedToken = operator.DeriveToken(accepted)
	}
	return access, nil
}

// localTokenFile is where `up` keeps the token of a cluster that has no key.
func localTokenFile(dir string) string { return filepath.Join(dir, "operator-token") }

// ensureToken gives a local cluster a token if its flags do not.
func (f *tokenFlag) ensureToken(clusterKey keyFlag, dir string) (operator.Token, error) {
	if f.OperatorToken == "" && clusterKey.Key == "" {
		f.OperatorToken = localTokenFile(dir)
		if err := operator.EnsureToken(f.OperatorToken); err != nil {
			return "", err
		}
	}
	access, err := f.loadTokens(clusterKey)
	return access.Token, err
}

type tokenCommand struct {
	localFlags
	keyFlag
}

func (c *tokenCommand) Run(stdout io.Writer) error {
	var source tokenFlag
	if c.Key == "" {
		source.OperatorToken = localTokenFile(c.Dir)
	}
	access, err := source.loadTokens(c.keyFlag)
	if err != nil {
		return fmt.Errorf("%w (give the cluster's --key, or the --dir of a \"baton up\" that has none)", err)
	}
	_, err = fmt.Fprintln(stdout, access.Token)
	return err
}
