package rpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAMisspeltFieldOfAJSONRequestIsBadInput(t *testing.T) {
	submitted := 0
	handler := connect.NewUnaryHandlerSimple("/Submit", func(context.Context, *pb.SubmitRunRequest) (*pb.Run, error) {
		submitted++
		return &pb.Run{Id: "accepted"}, nil
	}, Gate{Store: &fading{reads: 100}}.Options(1<<10))
	for _, kind := range []string{"application/json", "application/json; charset=utf-8"} {
		for field, want := range map[string]string{"what_if": "accepted", "whatIf": "accepted", "whatif": `unknown field \"whatif\"`} {
			request, reply := httptest.NewRequest(http.MethodPost, "/Submit", strings.NewReader(`{"`+field+`": true}`)), httptest.NewRecorder()
			request.Header.Set("Content-Type", kind)
			handler.ServeHTTP(reply, request)
			if got := reply.Body.String(); !strings.Contains(got, want) || strings.Contains(got, "invalid_argument") == (want == "accepted") {
				t.Errorf("%s as %s: got %s", field, kind, got)
			}
		}
	}
	if submitted != 4 {
		t.Errorf("%d runs were submitted", submitted)
	}
}
