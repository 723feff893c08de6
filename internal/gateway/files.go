package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/input"
	"tieline/internal/publish"
	"tieline/internal/store"
)

// maxFileGzipBytes leaves room in one write for a run's copy of an area's file and a patch.
const maxFileGzipBytes = store.MaxChangeBytes / 3

// LoadArea stores an area's file or a scenario's patch. What the JSON means is the workers' affair.
func LoadArea(ctx context.Context, s store.Store, area string, request *pb.LoadAreaRequest) error {
	key, file := areaKey, "areas/"+area+".json"
	if request.Scenario != "" {
		key, file = patchPrefix+request.Scenario, "scenarios/"+request.Scenario+"/"+file
	}
	change := store.Change{Delete: []store.Span{store.Key(key)}}
	if request.Scenario == "" || len(request.Json) > 0 {
		if err := json.Unmarshal(request.Json, &struct{}{}); err != nil {
			return input.Errorf("%s: is not a JSON object: %w", file, err)
		}
		compressed := compress(request.Json)
		if len(compressed) > maxFileGzipBytes {
			return input.Errorf("%s: takes more than %d bytes when compressed", file, maxFileGzipBytes)
		}
		change = store.Change{Put: []store.Entry{{Key: key, Value: compressed}}}
	}
	_, err := s.Write(ctx, change)
	return err
}

// ReadPlan reads an area's plan for a version or a what-if.
func ReadPlan(ctx context.Context, area publish.Area, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	response := &pb.GetPlanResponse{}
	var plan []byte
	var err error
	if of, ok := request.Of.(*pb.GetPlanRequest_WhatIfRun); ok {
		plan, err = area.WhatIfPlan(ctx, of.WhatIfRun)
	} else {
		response.Version, plan, err = area.Plan(ctx, request.GetVersion())
	}
	if err == nil {
		response.Json, err = decompress(plan)
	}
	return response, err
}

// ReadFailure reads the text of the last error that the area met in a run.
func ReadFailure(ctx context.Context, s store.Store, run string) (string, error) {
	var text []byte
	err := store.Read(ctx, s, store.Bytes(failurePrefix+run, &text))
	if err == nil && text == nil {
		err = fmt.Errorf("a failure in run %q: %w", run, publish.ErrNotFound)
	}
	return strings.ToValidUTF8(string(text), ""), err // It may have been cut short.
}
