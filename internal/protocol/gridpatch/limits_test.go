package gridpatch

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestPatchingLimits(t *testing.T) {
	const tie, area = ` ties {name: "t" series: 1} `, ` net_exports {name: "a" series: [2, 3]} `
	limit := func(fields string) string { return `limits {name: "l" ` + fields + `}` }
	for patchText, wantText := range map[string]string{
		`limits {limit {name: "l" limit_mw: 7}}`:              limit(tie + area + "limit_mw: 7"),
		`limits {limit {name: "l" ties {name: "t"}}}`:         limit(area + "limit_mw: 5"),
		`limits {limit {name: "l"} remove_net_exports: true}`: limit(tie + "limit_mw: 5"),
		`limits {limit {name: "k"` + tie + `}}`:               `limits {name: "k"` + tie + `}` + limit(tie+area+"limit_mw: 5"),
		`limits {limit {name: "l"} remove: true}`:             "",
		`remove_limits: true`:                                 "",
	} {
		grid, patch, want := &pb.Grid{}, &pb.GridPatch{}, &pb.Grid{}
		read := func(text string, into proto.Message) error { return prototext.Unmarshal([]byte(text), into) }
		if err := errors.Join(read(limit(tie+area+"limit_mw: 5"), grid), read(patchText, patch), read(wantText, want)); err != nil {
			t.Fatal(err)
		}
		if got, err := Apply(grid, patch); err != nil || !proto.Equal(got, want) {
			t.Errorf("%s gives %v, %v", patchText, got, err)
		}
	}
}
