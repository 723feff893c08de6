package gridpatch

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func parse[M proto.Message](t *testing.T, message M, text string) M {
	if err := prototext.Unmarshal([]byte(text), message); err != nil {
		t.Fatal(err)
	}
	return message
}

func TestApply(t *testing.T) {
	const (
		link    = `ties {name: "link" from_area: "a" to_area: "b" kind: KIND_AC `
		even    = link + `limit_mw: 9 reverse_limit_mw: 9}`
		uneven  = link + `limit_mw: 9 reverse_limit_mw: 5 ramp_mw: 2}`
		closing = `ties {tie {name: "link" limit_mw: 0} fields: "limit_mw"}`
	)
	for name, c := range map[string]struct{ grid, patch, want string }{
		"no patch":                        {uneven, ``, uneven},
		"a default reverse limit follows": {even, closing, link + `limit_mw: 0 reverse_limit_mw: 0}`},
		"a stated reverse limit stays":    {even + `stated_reverse_limits: "link"`, closing, link + `limit_mw: 0 reverse_limit_mw: 9}`},
		"an unequal reverse limit stays":  {uneven, closing, link + `limit_mw: 0 reverse_limit_mw: 5 ramp_mw: 2}`},
		"null brings back the defaults":   {uneven, `ties {tie {name: "link"} fields: ["reverse_limit_mw", "ramp_mw", "kind"]}`, even},
		"a tie is removed":                {even, `ties {tie {name: "link"} remove: true}`, ``},
		"a tie is added":                  {``, `ties {tie {name: "link" from_area: "a" to_area: "b" limit_mw: 9} fields: ["from_area", "to_area", "limit_mw"]}`, even},
	} {
		grid := parse(t, &pb.Grid{}, c.grid)
		got, err := Apply(grid, parse(t, &pb.GridPatch{}, c.patch))
		if err != nil || !proto.Equal(got, parse(t, &pb.Grid{}, c.want)) || !proto.Equal(grid, parse(t, &pb.Grid{}, c.grid)) {
			t.Errorf("%s: got %v, %v from %v", name, got, err, grid)
		}
	}
	for name, patch := range map[string]string{
		"a tie that the grid has lost": `ties {tie {name: "gone" limit_mw: 0} fields: "limit_mw"}`,
		"an unknown field":             `ties {tie {name: "link"} fields: "limit"}`,
		"the name":                     `ties {tie {name: "link"} fields: "name"}`,
		"no tie":                       `ties {fields: "limit_mw"}`,
	} {
		if got, err := Apply(parse(t, &pb.Grid{}, even), parse(t, &pb.GridPatch{}, patch)); err == nil {
			t.Errorf("a patch of %s gave %v", name, got)
		}
	}
}
