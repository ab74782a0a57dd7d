package e2e

import (
	"context"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
)

type memberless struct{ *memory.Directory }

func (memberless) Members(context.Context) ([]etcd.MemberStatus, error) { return nil, nil }

func TestLivePageShowsCordonsAndGuests(t *testing.T) {
	page, names := newTab(t), memberless{memory.New(time.Hour)}
	for replica, name := range []string{stageName(0, 0), stageName(1, 0) + "/guest-01"} {
		info := roster.Info{Role: roster.Stage, Replica: replica, Host: []string{"a", "b"}[replica]}
		_, err := names.Claim(t.Context(), directory.Record{Name: name, Meta: info.Encode()})
		must(t, err)
	}
	_, err := control.Update(t.Context(), names, control.Controls{}, func(controls *control.Controls) error {
		controls.Cordons = []control.Place{{Host: "a"}}
		return nil
	})
	must(t, err)
	page.MustNavigate(servePage(t, names))
	page.await(`$('.cordoned[data-name="fake/r0/s0"]') && $("#figures").innerText.includes("1 of 2")`)
	page.await(`$('[data-name="fake/r1/s0"]').textContent.includes("guest")`)
}
