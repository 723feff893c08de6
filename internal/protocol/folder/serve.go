package folder

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
)

// Loader is a group's part in a call. It has the load Consider each part, and then returns the function that
// makes the changes, in one write with the load's Record.
type Loader func(ctx context.Context, load *Load) (apply func() error, err error)

// Serve answers a call.
func Serve(ctx context.Context, s store.Store, request *pb.LoadFolderRequest, loader Loader) (*pb.LoadFolderResponse, error) {
	response := &pb.LoadFolderResponse{}
	serve := func(ctx context.Context) error {
		load, err := Begin(ctx, s, request)
		if err != nil {
			return err
		}
		apply, err := loader(ctx, load)
		if err != nil {
			return err
		}
		if len(request.Parts) > 0 {
			return apply()
		}
		response = load.Report()
		return nil
	}
	if len(request.Parts) == 0 {
		mark, err := once.Mark(ctx, s)
		if err == nil {
			err = serve(ctx)
		}
		response.Mark = mark
		return response, err
	}
	// The rule itself spares what others have changed meanwhile, except in a part that is to be replaced regardless.
	things := slices.DeleteFunc(slices.Clone(request.Parts), func(path string) bool { return !covers(request.Replace, path) })
	_, err := once.Do(ctx, s, request, append(things, "the files of "+request.Folder), serve)
	if err == nil {
		response.Mark, err = once.Mark(ctx, s)
	}
	return response, err
}
