// Package roster says how stages and gateways are named and described in the directory.
package roster

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/model"
)

// Role is the job of a process.
type Role string

// The roles that hold names.
const (
	Stage   Role = "stage"
	Gateway Role = "gateway"
)

// Info is the Meta of a stage's or a gateway's record.
type Info struct {
	Role Role `json:"role"`
	// Model is the [Fingerprint] of the model that the process serves.
	Model     string `json:"model"`
	ModelName string `json:"model_name,omitempty"`
	// Settings is the start of the model's, for people to read. See [ShownSettings].
	Settings string `json:"settings,omitempty"`
	// Program is a digest of the stage's executable. It stands in for a model's Settings where it has none.
	Program string `json:"program,omitempty"`
	// Sample is a digest of what the stage's engine computes from a fixed input. See [Info.FirstAnswer].
	Sample string `json:"sample,omitempty"`
	// Cost is what a typical call took in the engine's warm-up, or 0 if it had none.
	Cost time.Duration `json:"cost,omitempty"`
	// Ticket is the one under which a process of a pool chose its stage. See package pool.
	Ticket uint64 `json:"ticket,omitempty"`
	// Release is baton's version.
	Release string `json:"release,omitempty"`
	// Protocol is the version of the wire protocol that the process speaks.
	Protocol int    `json:"protocol"`
	Replica  int    `json:"replica"`
	Stage    int    `json:"stage"`
	Draining bool   `json:"draining,omitempty"`
	Host     string `json:"host,omitempty"`
	Zone     string `json:"zone,omitempty"`
	PID      int    `json:"pid"`
	URL      string `json:"url,omitempty"`
	// Stages is the depth of the model's pipeline.
	Stages int `json:"stages,omitempty"`
	// Series is what the ids of a gateway's generations begin with, so that a cursor shows whose it is.
	Series uint32 `json:"series,omitempty"`
	// Salt is that of a gateway's tickets, if it is from an earlier incarnation of the directory.
	Salt uint64 `json:"salt,omitempty"`
	// Scope is a gateway's, as it was under the deal with the number Serial. Both are zero until it has published one.
	Scope
	Serial uint64 `json:"serial,omitempty"`
	// Opinions are in the record only of a gateway of ea9b975e. Use OpinionsOf.
	Opinions *Opinions `json:"opinions,omitempty"`
}

// Encode returns the info as a record's Meta.
func (i Info) Encode() []byte {
	meta, _ := json.Marshal(i) // plain fields cannot fail
	return meta
}

// FirstAnswer returns Sample as a number, which is 0 if the engine failed or did not compute the same twice.
// It reports false for an engine that gets no made-up input.
func (i Info) FirstAnswer() (digest uint64, checked bool) {
	digest, err := strconv.ParseUint(i.Sample, 16, 64)
	return digest, err == nil
}

// Contradicts reports whether a holder has a first answer, and a newcomer that was given the same input lacks it.
func (i Info) Contradicts(newcomer Info) bool {
	ours, _ := i.FirstAnswer()
	theirs, checked := newcomer.FirstAnswer()
	return ours != 0 && checked && ours != theirs
}

// Build is a short form of Program, for cursors. It is 0 only if there is none.
func (i Info) Build() uint32 {
	if i.Program == "" {
		return 0
	}
	return crc32.ChecksumIEEE([]byte(i.Program)) | 1
}

// Decode reads a record's Meta. It reports false for a name that is no stage or gateway.
func Decode(record directory.Record) (Info, bool) {
	var info Info
	err := json.Unmarshal(record.Meta, &info)
	return info, err == nil && (info.Role == Stage || info.Role == Gateway)
}

// MarkDraining returns a record's Meta with Draining set.
func MarkDraining(meta []byte) []byte {
	info, _ := Decode(directory.Record{Meta: meta})
	info.Draining = true
	return info.Encode()
}

// Fingerprint is equal for two specs only if their processes may share a route.
func Fingerprint(spec model.Spec) string {
	text := fmt.Appendf(nil, "%q %q %d %d %d %d %d %d %d %t %t", spec.Name, spec.Settings, spec.Stages,
		spec.ActivationBytes, spec.StateBytes, spec.MaxPositions, spec.Vocabulary, spec.EndOfText, spec.StepDelay,
		spec.StateIgnoresSampling, spec.Inexact)
	if len(spec.Fields) > 0 {
		text = fmt.Appendf(text, " %q %q", slices.Sorted(slices.Values(spec.Fields)), slices.Sorted(slices.Values(spec.StateFields)))
	}
	if spec.NoExport {
		text = append(text, " no export"...)
	}
	if spec.RealInputOnly { // or an unchecked stage could join checked ones
		text = append(text, " real input only"...)
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// StageName returns a stage's endpoint name, such as fake/r17/s2.
func StageName(model string, replica, stage int) string {
	return fmt.Sprintf("%s/r%d/s%d", model, replica, stage)
}

// GatewayPrefix starts the name of every gateway.
const GatewayPrefix = "gateway/"

// GatewayName returns a gateway's endpoint name, such as gateway/0.
func GatewayName(index int) string { return GatewayPrefix + strconv.Itoa(index) }

// Incoming returns the temporary name of the process that is taking over a name.
// There is only one, so moves of a name take turns.
func Incoming(name string) string { return name + "/incoming" }

// PublicName returns the name that a holder has or, if it is [Incoming] or a guest, is taking over.
func PublicName(name string) string { return strings.TrimSuffix(jury.RealName(name), Incoming("")) }

var stageName = regexp.MustCompile(`^(.+)/r(0|[1-9]\d{0,8})/s(0|[1-9]\d{0,8})$`)

// ParseStageName is the inverse of [StageName].
func ParseStageName(name string) (model string, replica, stage int, err error) {
	parts := stageName.FindStringSubmatch(name)
	if parts == nil {
		return "", 0, 0, fmt.Errorf("%q is not a stage's name, such as fake/r0/s2", name)
	}
	replica, _ = strconv.Atoi(parts[2]) // the pattern admits only numbers
	stage, _ = strconv.Atoi(parts[3])
	return parts[1], replica, stage, nil
}
