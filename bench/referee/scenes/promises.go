package scenes

import (
	"fmt"
	"time"
)

// A promise is judged by its rule, if it has one, and by the readings that bear its name.
type promise struct {
	name, text string
	rule       func(*Record, *Verdict)
}

var promises = []promise{
	{"tokens", "a completed request equals a failure-free run", sameTokens},
	{"prefix", "a seen token is never changed, reordered or repeated", seenTokens},
	{"ends", "every request ends within 30 s of its last progress", nothingHangs},
	{"shape", "replies have the documented events, order and endings", shapes},
	{"survives", "no request fails without a cause that the documents name", survives},
	{"five-seconds", "the next token comes within 5 s", fiveSeconds},
	{"refusals", "a refusal is prompt, well formed and has a cause", refusals},
	{"must-refuse", "with no live stage, requests are refused", mustRefuse},
	{"bad-requests", "a bad request gets a 4xx that names the cause", badRequests},
	{"resume", "a resume is taken, and keeps the completion's id", resumes},
	{"comments", "a resumable stream is never silent for 2.5 s", neverSilent},
	{"cut-off", "a cut-off gateway refuses work and lets resumable streams go", cutOff},
	{"member", "streams do not notice the loss of a member, or of the directory", memberUnnoticed},
	{"epochs", "a name's epoch only rises, and has one holder", epochsRise},
	{"step-once", "no step runs twice", nil},
	{"no-redo", "drains, moves, resumes, slow calls and full memory redo no step", nil},
	{"old-epoch", "no reply from an older epoch is accepted", nil},
	{"audit", "the nodes' record is whole and shows no other violation", nil},
	{"freed", "hanging up frees state within 10 s", nil},
	{"reset", "a reset costs no failover", nil},
	{"disks", "names and epochs outlast members' restarts and bad disks", nil},
	{"quorum", "a lost quorum keeps epochs and routes, and status says so", nil},
	{"wipe", "holders keep their names and work through a wipe, and others wait a lease", nil},
	{"recovers", "every node serves again after a fault, and none crashes", nil},
	{"commands", "drains, moves and scaling finish, and processes exit 0", nil},
	{"memory", "a stage keeps within --memory, and refuses the rest", nil},
	{"revoked", "a revoked key finishes what it began, and starts nothing", nil},
	{"accounts", "metrics and traces agree with what clients saw", nil},
	{"upgrade", "an upgrade fails no request, and stored data opens whole", nil},
}

// Verdict is how one promise fared.
type Verdict struct {
	Tried, Broken int
	Evidence      []string
	Longest       time.Duration // of the waits that were judged
}

const mostEvidence = 3 // for each promise in each scene

// check counts one case, and asks for evidence only if it is broken.
func (v *Verdict) check(ok bool, evidence func() string) {
	v.Tried++
	if ok {
		return
	}
	if v.Broken++; len(v.Evidence) < mostEvidence {
		v.Evidence = append(v.Evidence, evidence())
	}
}

func judge(rec *Record) map[string]*Verdict {
	verdicts := map[string]*Verdict{}
	for _, p := range promises {
		verdicts[p.name] = &Verdict{}
		if p.rule != nil {
			p.rule(rec, verdicts[p.name])
		}
	}
	for _, r := range rec.Readings {
		verdicts[r.Promise].check(r.Value <= r.Most, func() string {
			return fmt.Sprintf("at %.2f s, %s: %.4g, where at most %.4g is allowed", r.At.Seconds(), r.What, r.Value, r.Most)
		})
	}
	return verdicts
}
