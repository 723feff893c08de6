package release_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/release"
)

var nodeCalls = []string{api.BorderServiceInquireProcedure, api.WorkerServiceTakeJobProcedure, "/tieline/report", "/raft/stream"}

func check(t *testing.T, path string, want map[string]string) {
	t.Helper()
	for named, want := range want {
		request := httptest.NewRequest(http.MethodPost, path, nil)
		request.Header.Set(release.Header, named)
		got := fmt.Sprint(release.Check(request, "north", "the coordinator"))
		if !strings.HasPrefix(got, want) || (release.Recognise(got) == nil) != (want == "<nil>") {
			t.Errorf("%s with %q: want %q, got %q", path, named, want, got)
		}
	}
}

func TestNodesOfDifferentProtocolsAreToldWhoMustUpgrade(t *testing.T) {
	for _, path := range nodeCalls {
		check(t, path, map[string]string{
			"":     "north must be upgraded: it names no protocol",
			"x":    "north must be upgraded: it names no protocol",
			"4":    "north must be upgraded: it has protocol 4, which cannot work with protocol 8",
			"1007": "north must be upgraded: it has protocol 7, which cannot work with protocol 8",
			"1008": "<nil>",
			"1009": "the coordinator must be upgraded: it has protocol 8, which cannot work with protocol 9",
		})
	}
}

func TestTheAPIIsNumberedApart(t *testing.T) {
	for _, path := range []string{api.CoordinatorServiceSubmitRunProcedure, api.GatewayServiceGetPlanProcedure} {
		check(t, path, map[string]string{
			"": "north must be upgraded", "2": "north must be upgraded", "3": "<nil>", "4": "<nil>", "5": "<nil>", "6": "the coordinator must be upgraded",
		})
	}
}

func TestANodesCallIsNotTakenForANeighbourOfProtocolFour(t *testing.T) {
	for _, path := range nodeCalls {
		request := release.Stamped(httptest.NewRequest(http.MethodPost, path, nil), "replica")
		if named, err := strconv.Atoi(request.Header.Get(release.Header)); err != nil || named <= 5 || release.Check(request, "", "") != nil {
			t.Errorf("%s is stamped %d: %v", path, named, err)
		}
	}
}
