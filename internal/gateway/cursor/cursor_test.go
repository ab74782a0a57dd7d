package cursor

import (
	"encoding/base64"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

type gateway struct {
	Issuer
	resumes Ledger
}

func gatewayWithSecret(secret string) *gateway {
	return &gateway{Issuer: Issuer{Model: "m", Secret: []byte(secret), Cluster: func() uint64 { return 1 }}}
}

// issue returns a request that resumes a new completion, with a cursor of some age.
func issue(g *gateway, age time.Duration) Request {
	request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true}
	place, _, _ := g.Start(&request)
	request.Cursor = string(place.Encode(nil, Receipt{Issued: time.Now().Add(-age)}))
	return request
}

// resume reports whether a resume is privileged, and returns the request for the next.
func resume(t *testing.T, g *gateway, request Request) (bool, Request) {
	t.Helper()
	place, brought, err := g.Start(&request)
	if err != nil {
		t.Fatal(err)
	}
	privileged := g.resumes.Privileged(&place, brought, 0)
	if privileged {
		g.resumes.Add(&place)
	}
	request.Cursor = string(place.Encode(nil, Receipt{Issued: time.Now()}))
	return privileged, request
}

func TestOnlyAFreshSignedCursorIsPrivileged(t *testing.T) {
	ours, keyless := gatewayWithSecret("ours"), gatewayWithSecret("")
	longer := issue(ours, 0)
	longer.MaxTokens++
	changing := gatewayWithSecret("new")
	changing.AcceptedSecret = ours.Secret
	_, renewed := resume(t, changing, issue(ours, 0))
	for name, test := range map[string]struct {
		at      *gateway
		request Request
		want    bool
	}{
		"fresh":           {gatewayWithSecret("ours"), issue(ours, time.Minute), true},
		"old":             {ours, issue(ours, 3*time.Minute), false},
		"from the future": {ours, issue(ours, -3*time.Minute), false},
		"another secret":  {ours, issue(gatewayWithSecret("theirs"), 0), false},
		"no secret":       {keyless, issue(keyless, 0), false},
		"accepted secret": {changing, issue(ours, 0), true},
		"neither secret":  {changing, issue(gatewayWithSecret("theirs"), 0), false},
		"empty secret":    {ours, issue(keyless, 0), false},
		"signed anew":     {gatewayWithSecret("new"), renewed, true},
		"more tokens":     {ours, longer, false},
	} {
		if got, _ := resume(t, test.at, test.request); got != test.want {
			t.Errorf("%s: privileged is %v", name, got)
		}
		if got := test.at.Issued(test.request.Cursor, ""); got != (test.want || name == "more tokens") {
			t.Errorf("%s: issued is %v", name, got)
		}
	}
}

func TestReplayedCursorsLoseTheirPrivilege(t *testing.T) {
	g := gatewayWithSecret("ours")
	request := issue(g, 0)
	for i := range 2 * maxResumesHere {
		if got, _ := resume(t, g, request); got != (i < maxResumesHere) {
			t.Errorf("replay %d at one gateway: privileged is %v", i, got)
		}
	}
	for i := range 300 { // past what the cursor's byte can count
		var got bool
		if got, request = resume(t, gatewayWithSecret("ours"), request); got != (i < maxResumes) {
			t.Errorf("resume %d of a chain: privileged is %v", i, got)
		}
	}
}

func TestAClientThatGetsFurtherKeepsItsPrivilege(t *testing.T) {
	g, request := gatewayWithSecret("ours"), Request{Prompt: []model.Token{1}, MaxTokens: 300, Resumable: true}
	var all []Request
	for i := range request.MaxTokens - 1 {
		place, _, _ := g.Start(&request)
		place.Advance([]model.Token{7})
		request.Seen, request.Cursor = append(request.Seen, 7), string(place.Encode(nil, Receipt{Issued: time.Now()}))
		if got, _ := resume(t, g, request); !got {
			t.Fatalf("resume %d is not privileged, though it has seen a new token", i)
		}
		all = append(all, request)
	}
	for i, again := range all {
		if got, _ := resume(t, g, again); got != (i < maxResumesHere-1) {
			t.Fatalf("the replay of resume %d: privileged is %v", i, got)
		}
	}
}

func TestAChainOfResumesThatGetsNoFurtherStopsBeingFresh(t *testing.T) {
	g, request := gatewayWithSecret("ours"), Request{Prompt: []model.Token{1}, MaxTokens: 999, Resumable: true}
	place, _, _ := g.Start(&request)
	request.Seen = make([]model.Token, 500)
	place.Advance(request.Seen)
	var brought Receipt
	for second := range int64(400) {
		request.Cursor = string(place.Encode(nil, Receipt{Issued: time.Unix(1+second, 0)}))
		place, brought, _ = g.Start(&request)
	}
	if got := brought.Issued.Unix(); got != 255 {
		t.Errorf("the last cursor is as fresh as that of resume %d", got)
	}
}

func TestNoBitOfACursorCanChangeUnnoticed(t *testing.T) {
	g := gatewayWithSecret("ours")
	request := issue(g, 0)
	raw, _ := base64.RawURLEncoding.DecodeString(request.Cursor)
	for bit := range 8 * len(raw) {
		raw[bit/8] ^= 1 << (bit % 8)
		request.Cursor = base64.RawURLEncoding.EncodeToString(raw)
		raw[bit/8] ^= 1 << (bit % 8)
		_, brought, err := g.Start(&request)
		believed := brought.Signed
		if bit/8 >= len(raw)-passBytes {
			believed = g.Issued(request.Cursor, request.Client)
		}
		if believed || err == nil && bit/8 < len(raw)-signatureBytes {
			t.Errorf("with bit %d changed: believed %v, error %v", bit, believed, err)
		}
	}
}

func TestACursorAloneShowsWhoWasGivenItAndWhen(t *testing.T) {
	ours, keyless := gatewayWithSecret("ours"), gatewayWithSecret("")
	fresh := issue(ours, time.Minute)
	if !ours.Issued(fresh.Cursor, fresh.Client) {
		t.Error("a fresh cursor does not count")
	}
	for name, issued := range map[string]bool{
		"another client": ours.Issued(fresh.Cursor, "stranger"),
		"old":            ours.Issued(issue(ours, 2*Window).Cursor, fresh.Client),
		"another secret": ours.Issued(issue(gatewayWithSecret("theirs"), 0).Cursor, fresh.Client),
		"no secret":      keyless.Issued(issue(keyless, 0).Cursor, fresh.Client),
		"short":          ours.Issued(fresh.Cursor[:8], fresh.Client),
	} {
		if issued {
			t.Errorf("%s: the cursor counts", name)
		}
	}
}

func TestAnExpiredCursorIsAReplayAndBuysNoFreshOne(t *testing.T) {
	g := gatewayWithSecret("ours")
	g.SignedOnly = true
	request := issue(g, Window+time.Minute)
	place, brought, _ := g.Start(&request)
	if !g.resumes.IsReplay(&place, brought, 0) {
		t.Error("it is no replay")
	}
	_, request = resume(t, g, request)
	if privileged, _ := resume(t, g, request); privileged {
		t.Error("a resume with no new token made it fresh")
	}
}
