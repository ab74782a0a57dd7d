package books_test

import (
	"strings"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/internal/operate/books"
	"fernhollow.example/baton/internal/roster"
)

func TestOnlyTheBooksOfStagesThatAgreeAreCleared(t *testing.T) {
	d := memory.New(0)
	for replica, info := range []roster.Info{
		{Model: "v1", Stage: 0, Sample: "a"}, {Model: "v1", Stage: 0, Sample: "a"},
		{Model: "v1", Stage: 1, Sample: "a"}, {Model: "v1", Stage: 1, Sample: "b"},
		{Model: "v2", Stage: 0, Sample: "c"}, {Model: "unchecked"},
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
		{" V1", new(0), "Cleared the book of stage 0"},
	} {
		var out strings.Builder
		stages, err := books.Running(t.Context(), d, test.version, test.stage)
		if err == nil {
			err = books.Clear(t.Context(), d, stages, &out)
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
