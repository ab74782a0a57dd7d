package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"fernhollow.example/baton/internal/observe/operator"
)

// tokenFlag names the operator's token.
type tokenFlag struct {
	OperatorToken string `type:"path" placeholder:"FILE" help:"The secret that opens the live page, profiles and metrics. Without it, the secret follows from --key and \"baton token\" prints it. A file of its own can be changed without a new key."`
}

// loadToken returns the empty token, which admits nobody, if there is neither a file nor a key.
func (f *tokenFlag) loadToken(clusterKey keyFlag) (operator.Token, error) {
	if f.OperatorToken != "" {
		return operator.LoadToken(f.OperatorToken)
	}
	k, err := clusterKey.loadKey()
	if k == nil {
		return "", err
	}
	return operator.DeriveToken(k), nil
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
	return f.loadToken(clusterKey)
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
	token, err := source.loadToken(c.keyFlag)
	if err != nil {
		return fmt.Errorf("%w (give the cluster's --key, or the --dir of a \"baton up\" that has none)", err)
	}
	_, err = fmt.Fprintln(stdout, token)
	return err
}
