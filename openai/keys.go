package openai

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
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

	tokenSyntax = `[A-Za-z0-9._~+/-]+=*`
)

var (
	// bearerToken is RFC 6750's syntax. It leaves out quotes, commas and NAME=value, so that a file in
	// another format is refused and not taken for keys that nobody has.
	bearerToken = regexp.MustCompile(`^` + tokenSyntax + `$`)
	keyName     = regexp.MustCompile(`^[\pL\pM\pN._@/-]+$`) // a count here would take megabytes, in every process
	setting     = regexp.MustCompile(`^(?i:name|weight|tier)=|^\pL+=[^=]`)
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
// comments, which begin with #, and headings. A line with no setting is a heading unless it is a UUID, ends in 16
// hexadecimal digits, or is 26 characters of base32 with a digit among them.
// A file with no key is an error, and errors never quote the file.
func LoadKeys(path string) ([]Key, error) {
	return readKeyFile(path).load()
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

// keyList is what the lines of a key file say.
type keyList struct {
	keys     []Key
	headings []int // the numbers of their lines
	doubtful []int // likewise, of keys that may be headings
	faults   []error
	// misspelt are the secrets that begin a line whose settings have a fault.
	misspelt []string
}

func (f keyText) parse() (list keyList) {
	bySecret := map[string]Key{}
	for i, line := range lineEnd.Split(f.text, -1) {
		words := wordsOf(line)
		if len(words) == 0 {
			continue
		}
		if !slices.ContainsFunc(words, setting.MatchString) && !slices.ContainsFunc(words, holdsKey) {
			list.headings = append(list.headings, i+1)
			continue
		}
		key, err := parseKey(words)
		if earlier, repeated := bySecret[key.Secret]; err == nil && repeated && earlier != key {
			err = errors.New("repeats an earlier key with another name, weight or tier")
		}
		if err == nil {
			list.keys, bySecret[key.Secret] = append(list.keys, key), key
			if len(words) == 1 && mayBeHeading.MatchString(key.Secret) {
				list.doubtful = append(list.doubtful, i+1)
			}
			continue
		}
		list.faults = append(list.faults, fmt.Errorf("API keys: line %d of %s %w", i+1, f.path, err))
		if strings.Contains(strings.Join(words[1:], ""), "=") {
			list.misspelt = append(list.misspelt, strings.TrimRight(key.Secret, ",;:"))
		}
	}
	return list
}

// load returns the keys of a file that has some, and no fault.
func (f keyText) load() ([]Key, error) {
	list := f.parse()
	switch {
	case f.err != nil:
		return nil, fmt.Errorf("API keys: %w", f.err)
	case len(list.faults) > 0:
		return nil, list.faults[0]
	case len(list.keys) > 0:
		return list.keys, nil
	case len(list.headings) > 0:
		return nil, fmt.Errorf("API keys: %s has no key, since line %d lacks the form of one and is taken for a heading; "+
			"make a key with openssl rand -hex 24, or add name=NAME if it is one", f.path, slices.Max(list.headings))
	}
	return nil, fmt.Errorf("API keys: %s has no key; write one to a line, such as from openssl rand -hex 24", f.path)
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
	if !bearerToken.MatchString(key.Secret) || setting.MatchString(key.Secret) { // "name=" has a token's syntax
		return key, errors.New("must begin with a key, of letters, digits and -._~+/, with no quotes or commas")
	}
	hasTier := false
	for _, word := range words[1:] {
		switch name, value, _ := strings.Cut(word, "="); {
		case strings.EqualFold(name, "name") && key.Name == "" && value != "":
			key.Name = value
		case strings.EqualFold(name, "weight") && key.Weight == 0:
			key.Weight, _ = strconv.ParseFloat(value, 64)
			if key.Weight == 0 {
				return key, errBadWeight
			}
		case strings.EqualFold(name, "tier") && !hasTier:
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
