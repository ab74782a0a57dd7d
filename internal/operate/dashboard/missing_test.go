package dashboard

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

func TestANameThatAGuestServesIsNotMissing(t *testing.T) {
	s := state{Cluster: status.Report{Gateways: []status.Process{{Name: "gateway/0/guest-87aabb4b74ed"}}}}
	s.addMissing([]chronicle.Tenant{{Subject: chronicle.Subject{Name: "gateway/0"}}, {Subject: chronicle.Subject{Name: "gateway/1"}}})
	if !slices.Equal(s.Missing, []string{"gateway/1"}) {
		t.Errorf("%v are missing", s.Missing)
	}
}

func TestAQuietClusterForgetsALossAfterAWeek(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for age, want := range map[time.Duration]int{week - time.Minute: 1, week + time.Minute: 0} {
		d, then := pageAtHost(t, memory.New(time.Minute), 0), time.Now().Add(-age)
		stage := directory.Record{Name: "fake/r0/s0", Meta: roster.Info{Role: roster.Stage}.Encode()}
		for _, lost := range d.chronicle.Apply([]directory.Change{{Record: stage}, {Record: stage, Gone: true}}, then) {
			d.recorder.Loss(lost, 0, then)
		}
		d.recorder.Publish("gateway/0", then)
		if s := d.gather(t.Context()); len(s.Missing) != want || len(s.Incidents) != want {
			t.Errorf("after %v, %q are missing, and the incidents are %+v", age, s.Missing, s.Incidents)
		}
	}
}

func TestAWipeLosesOnlyTheStagesThatDoNotServe(t *testing.T) {
	d := pageAtHost(t, memory.New(time.Minute), 0)
	meta := roster.Info{Role: roster.Stage, PID: 7}.Encode()
	sound := directory.Record{Name: "fake/r0/s0", Epoch: directory.Epoch{Incarnation: 1, Number: 1}, Meta: meta}
	dead := directory.Record{Name: "fake/r1/s0", Epoch: directory.Epoch{Incarnation: 1, Number: 2}, Meta: meta}
	d.apply([]directory.Change{{Record: sound}, {Record: dead}})
	for _, state := range []string{"serving", "gone"} {
		d.recorder.Watch([]baton.HolderView{{Name: sound.Name, Epoch: 1, State: "serving"}, {Name: dead.Name, Epoch: 2, State: state}}, time.Now())
	}
	d.apply([]directory.Change{{Record: sound, Gone: true, Forgotten: true}, {Record: dead, Gone: true, Forgotten: true}})
	sound.Epoch.Incarnation++
	d.chronicle.Apply([]directory.Change{{Record: sound}}, time.Now().Add(time.Second))
	d.judgeForgotten(d.chronicle.Missing(), nil)
	d.recorder.Publish("gateway/0", time.Now())
	s := d.gather(t.Context())
	if !slices.Equal(s.Missing, []string{dead.Name}) || len(s.Incidents) != 1 || !slices.Equal(s.Incidents[0].Names, s.Missing) {
		t.Errorf("%q are missing, and the incidents are %+v", s.Missing, s.Incidents)
	}
}

func TestAStageThatFreezesAsTheDirectoryIsWipedIsLost(t *testing.T) {
	d := pageAtHost(t, memory.New(time.Minute), 0)
	stage := directory.Record{Name: "fake/r0/s0", Epoch: directory.Epoch{Number: 1}, Meta: roster.Info{Role: roster.Stage}.Encode()}
	d.apply([]directory.Change{{Record: stage}})
	d.recorder.Watch([]baton.HolderView{{Name: stage.Name, Epoch: 1, State: "serving"}}, time.Now())
	d.apply([]directory.Change{{Record: stage, Gone: true, Forgotten: true}})
	d.judgeForgotten(d.chronicle.Missing(), nil)
	d.recorder.Publish("gateway/0", time.Now())
	if s := d.gather(t.Context()); len(s.Missing) != 1 || len(s.Incidents) != 1 {
		t.Errorf("%q are missing, and the incidents are %+v", s.Missing, s.Incidents)
	}
}

func TestAStageThatIsBackBeforeAWipeShowsIsNotLost(t *testing.T) {
	d := pageAtHost(t, memory.New(time.Minute), 0)
	stage := directory.Record{Name: "fake/r0/s0", Instance: 1, Meta: roster.Info{Role: roster.Stage}.Encode()}
	for range 2 {
		stage.Epoch.Incarnation++
		d.apply([]directory.Change{{Record: stage}})
	}
	d.recorder.Publish("gateway/0", time.Now())
	if s := d.gather(t.Context()); len(s.Missing)+len(s.Incidents) > 0 {
		t.Errorf("%q are missing, and the incidents are %+v", s.Missing, s.Incidents)
	}
}
