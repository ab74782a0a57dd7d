package books_test

import (
	"strings"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/internal/operate/books"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

func TestOnlyTheBooksOfStagesThatAreShutOutAndAgreeAreCleared(t *testing.T) {
	d, report := memory.New(0), status.Report{}
	for _, name := range []string{"m/r0/s0", "m/r1/s0", "m/r2/s1", "m/r3/s1", "m/r7/s3"} {
		report.Endpoints = append(report.Endpoints, status.Process{Name: name, State: status.Broken})
	}
	for replica, info := range []roster.Info{
		{Model: "v1", Stage: 0, Sample: "a"}, {Model: "v1", Stage: 0, Sample: "a"},
		{Model: "v1", Stage: 1, Sample: "a"}, {Model: "v1", Stage: 1, Sample: "b"},
		{Model: "v2", Stage: 0, Sample: "c"}, {Model: "unchecked"},
		{Model: "v1", Stage: 3, Sample: "a"}, {Model: "v1", Stage: 3, Sample: "a"}, // they differ on a later page
	} {
		info.Role = roster.Stage
		lease, err := d.Claim(t.Context(), directory.Record{Name: roster.StageName("m", replica, info.Stage), Meta: info.Encode()})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(lease.Abandon)
	}
	for _, test := range []struct {
		version string
		stage   *int
		says    string
	}{
		{"", nil, "give --version"},
		{"v1", nil, "m/r2/s1 on  and m/r3/s1"},
		{"v1", new(2), "no such stage runs"},
		{"unchecked", nil, "no such stage runs"},
		{"v1", new(3), "m/r6/s3 on  and m/r7/s3"},
		{"v2", nil, "shows no such stage as broken"},
		{" V1", new(0), "Cleared the book of stage 0"},
	} {
		var out strings.Builder
		stages, err := books.Running(t.Context(), d, test.version, test.stage)
		if err == nil {
			err = books.Clear(t.Context(), d, stages, report, &out)
		}
		if err != nil {
			out.WriteString(err.Error())
		}
		stored, _ := keeper.Stored(t.Context(), d, "v1", 0)
		if !strings.Contains(out.String(), test.says) || (stored.Edition > 0) != (err == nil) {
			t.Errorf("%+v gives %q, and leaves edition %d", test, &out, stored.Edition)
		}
	}
}
