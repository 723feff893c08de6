package release_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tieline/internal/platform/release"
)

func TestAMismatchSaysWhoMustUpgrade(t *testing.T) {
	for named, want := range map[string]string{
		"":   "north must be upgraded: it has protocol 1",
		"x":  "north must be upgraded: it has protocol 1",
		"1":  "north must be upgraded: it has protocol 1",
		"99": "the coordinator must be upgraded",

		fmt.Sprint(release.Protocol() - 1): "<nil>",
		fmt.Sprint(release.Protocol()):     "<nil>",
		fmt.Sprint(release.Protocol() + 1): "<nil>",
		fmt.Sprint(release.Protocol() + 2): "the coordinator must be upgraded",
	} {
		got := fmt.Sprint(release.Check(&http.Request{Header: http.Header{release.Header: {named}}}, "north", "the coordinator"))
		if !strings.HasPrefix(got, want) || (release.Recognise(got, "", "") == nil) != (want == "<nil>") {
			t.Errorf("protocol %q: want %q, got %q", named, want, got)
		}
	}
}

func TestTheRefusalOfProtocolOneIsExplained(t *testing.T) {
	const text = "protocol 3 cannot work with release 0.1.0 (protocol 1): upgrade one protocol at a time"
	if err := release.Recognise(text, "north", "the coordinator"); !strings.Contains(fmt.Sprint(err), "the coordinator must be upgraded") {
		t.Errorf("got %v", err)
	}
}
