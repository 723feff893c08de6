// Package daemon puts one replica together: its store, its service and its listener.
package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"tieline/internal/platform/config"
	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/coordinatorserver"
	"tieline/internal/serve/gatewayserver"
	"tieline/internal/serve/monitor"
	"tieline/internal/serve/rpc"
)

type service interface {
	Handler() http.Handler
	Page() http.Handler
	Gate() rpc.Gate
	Run(context.Context) error
	Incomplete() error
	monitor.Subject
}

// Serve runs a replica until the context ends. A gateway has no use for the method. If the error is a
// *machine.Stuck, the replica has stopped in order, and the process must start again.
func Serve(ctx context.Context, node *config.Node, method coordinator.Method, log *slog.Logger, options ...replica.Option) error {
	listener, err := connlimit.Bind(node.Listen.API)
	if err != nil {
		return err
	}
	defer listener.Close()
	r, err := replica.Start(node, log, options...)
	if err != nil {
		return err
	}
	defer r.Close()

	var s service
	if node.Role == identity.Coordinator {
		s = coordinatorserver.NewService(node, r, method, log)
	} else {
		s = gatewayserver.NewService(node, r, log)
	}
	if node.Page != nil {
		page, err := servePage(node, s.Page(), log)
		if err != nil {
			return err
		}
		defer page.Close()
	}
	if node.Monitor != nil {
		probes, err := serveMonitor(node, r, s)
		if err != nil {
			return err
		}
		defer probes.Close()
	}
	return serveAPI(ctx, listener, node, r, s, log)
}

// serveAPI runs the service, and takes its calls, until the context ends or the listener fails.
func serveAPI(ctx context.Context, listener net.Listener, node *config.Node, r *replica.Replica, s service, log *slog.Logger) error {
	server := rpc.NewServer(node.Credentials.Self, trustService{node, r, s.Incomplete}.before(s.Gate(), s.Handler()), log)
	ctx, stop := context.WithCancelCause(ctx)
	served := make(chan error, 1)
	go func() {
		err := server.Serve(node.Credentials.Listener(listener))
		served <- err
		stop(err)
	}()
	go notify(ctx, r.Ready)
	log.Info("serving", "api", node.Listen.API)
	ran := make(chan error, 1)
	go func() {
		err := s.Run(ctx)
		ran <- err
		stop(err)
	}()
	<-ctx.Done()
	log.Info("stopping", "cause", context.Cause(ctx)) // At once, in case stopping takes so long that we are killed.
	stuck := <-ran

	// Nothing is drained: every call is safe to repeat at another replica.
	_ = server.Close()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return stuck
}
