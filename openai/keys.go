package openai

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/textfile"
)

const (
	maxKeyFileBytes      = 1 << 20
	maxKeyName           = 64
	minWeight, maxWeight = 0.001, 1e6
)

var (
	// bearerToken is RFC 6750's syntax. It leaves out quotes, commas and NAME=value, so that a file in
	// another format is refused and not taken for keys that nobody has.
	bearerToken = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+=*$`)
	keyName     = regexp.MustCompile(`^[\pL\pM\pN._@/-]+$`) // a count here would take megabytes, in every process
	lineEnd     = regexp.MustCompile(`\r\n?|\n`)
)

// Key is an API key.
type Key struct {
	// Secret is the bearer token.
	Secret string
	// Name stands for the key in metrics, traces and logs. The default is "key-" and the first
	// eight hexadecimal digits of the secret's SHA-256.
	Name string
	// Weight is the key's share of an overloaded cluster, relative to other keys. The default is 1.
	Weight float64
	// Tier is the highest that the key's requests may have, and that of those which name none.
	Tier baton.Tier
}

// LoadKeys reads a file whose lines are "KEY [name=NAME] [weight=NUMBER] [tier=TIER]". It skips blank lines,
// rules, comments, which begin with #, and headings, which are bare words that do not look random.
// A file with no key is an error, and errors never quote the file.
func LoadKeys(path string) ([]Key, error) {
	keys, _, err := readKeyFile(path).parse()
	return keys, err
}

// keyText is one reading of a key file.
type keyText struct {
	path, text string
	err        error
}

func (f keyText) equal(other keyText) bool {
	return f.text == other.text && fmt.Sprint(f.err) == fmt.Sprint(other.err)
}

func readKeyFile(path string) keyText {
	text, err := textfile.Read(path, maxKeyFileBytes)
	return keyText{path, text, err}
}

// parse also returns the numbers of the lines that it took for headings or rules.
func (f keyText) parse() (keys []Key, skipped []int, err error) {
	if f.err != nil {
		return nil, nil, fmt.Errorf("API keys: %w", f.err)
	}
	bySecret := map[string]Key{}
	for i, line := range lineEnd.Split(f.text, -1) {
		words := wordsOf(line)
		if len(words) == 0 {
			continue
		}
		if isHeading(words) {
			skipped = append(skipped, i+1)
			continue
		}
		key, err := parseKey(words)
		if earlier, repeated := bySecret[key.Secret]; err == nil && repeated && earlier != key {
			err = errors.New("repeats an earlier key with another name, weight or tier")
		}
		if err != nil {
			return nil, nil, fmt.Errorf("API keys: line %d of %s %w", i+1, f.path, err)
		}
		keys, bySecret[key.Secret] = append(keys, key), key
	}
	if len(keys) == 0 && len(skipped) > 0 {
		return nil, nil, fmt.Errorf("API keys: %s has no key, since line %d does not look random and is taken for a heading; "+
			"make a key with openssl rand -hex 24, or add name=NAME if it is one", f.path, skipped[len(skipped)-1])
	}
	if len(keys) == 0 {
		return nil, nil, fmt.Errorf("API keys: %s has no key; write one to a line, such as from openssl rand -hex 24", f.path)
	}
	return keys, skipped, nil
}

// LoadAPIKeys is [LoadKeys] for Config.APIKeys. It leaves out names, weights and tiers.
func LoadAPIKeys(path string) (secrets []string, err error) {
	keys, err := LoadKeys(path)
	for _, key := range keys {
		secrets = append(secrets, key.Secret)
	}
	return secrets, err
}

// wordsOf returns a line's words, up to a comment.
func wordsOf(line string) []string {
	words := strings.Fields(line)
	for i, word := range words {
		if word[0] == '#' {
			return words[:i]
		}
	}
	return words
}

func parseKey(words []string) (Key, error) {
	key := Key{Secret: words[0]}
	if !bearerToken.MatchString(key.Secret) {
		return key, errors.New("must begin with a key, of letters, digits and -._~+/, with no quotes or commas")
	}
	hasTier := false
	for _, word := range words[1:] {
		switch setting, value, _ := strings.Cut(word, "="); {
		case strings.EqualFold(setting, "name") && key.Name == "" && value != "":
			key.Name = value
		case strings.EqualFold(setting, "weight") && key.Weight == 0:
			key.Weight, _ = strconv.ParseFloat(value, 64)
			if key.Weight == 0 {
				return key, errBadWeight
			}
		case strings.EqualFold(setting, "tier") && !hasTier:
			tier, err := parseTier(value)
			if err != nil {
				return key, err
			}
			key.Tier, hasTier = tier, true
		default:
			return key, errors.New("may have only name=NAME, weight=NUMBER and tier=TIER after its key, once each, with no spaces inside")
		}
	}
	return key, key.check()
}

var errBadWeight = errors.New("must have a weight from 0.001 to 1000000, written like 2 or 0.5")

func (k Key) check() error {
	switch {
	case k.Name != "" && !keyName.MatchString(k.Name), utf8.RuneCountInString(k.Name) > maxKeyName:
		return errors.New("must have a name of at most 64 letters, digits and -._@/, with no quotes")
	case k.Name != "" && k.Name == k.Secret:
		return errors.New("must not have the key as its name, because names are shown")
	case k.Weight != 0 && !(k.Weight >= minWeight && k.Weight <= maxWeight):
		return errBadWeight
	case !k.Tier.Valid():
		return errBadTier
	}
	return nil
}

func (k Key) digest() [sha256.Size]byte { return sha256.Sum256([]byte(k.Secret)) }
