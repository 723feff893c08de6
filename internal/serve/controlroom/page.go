package controlroom

import (
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/serve/rpc"
)

//go:embed page
var assets embed.FS

// pageProcedures leaves out CreateLogin, or a login could renew itself for ever.
var pageProcedures = []string{
	api.ControlRoomServiceGetOverviewProcedure,
	api.ControlRoomServiceListVersionsProcedure,
	api.ControlRoomServiceGetDetailProcedure,
	api.ControlRoomServiceGetHealthProcedure,
}

// page serves browsers.
type page struct {
	logins  *logins
	batches *batches
	reads   http.Handler
}

// Page returns the handler for browsers. Its files hold no data, and all else takes a login.
func (s *Service) Page() http.Handler {
	_, reads := api.NewControlRoomServiceHandler(s, rpc.Options(maxRequestBytes), Redacted(), connect.WithCompressMinBytes(1<<10))
	p := &page{logins: s.logins, batches: newBatches(rate.NewLimiter(readsPerSecond, readBurst)), reads: reads}
	files, _ := fs.Sub(assets, "page") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /login", p.guarded(describeLogin))
	mux.Handle("DELETE /login", p.guarded(p.logOut))
	for _, procedure := range pageProcedures {
		mux.Handle("POST "+procedure, p.guarded(p.read))
	}
	return withHeaders(mux)
}

// withHeaders lets a page call the other replicas when its own is lost. Any origin may, because a
// login is sent by script and never as a cookie: a stranger's page has none to send.
func withHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; connect-src *; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		header.Set("Access-Control-Allow-Origin", "*")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, POST, DELETE")
		header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		header.Set("Access-Control-Max-Age", "7200")
	})
}

func loginOf(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// guarded serves those who have a login, and writes errors as the API does.
func (p *page) guarded(serve func(http.ResponseWriter, *http.Request, session) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s, err := p.logins.check(r.Context(), connlimit.Source(r.RemoteAddr), loginOf(r))
		if err == nil {
			err = serve(w, r, s)
		}
		if err == nil {
			return
		}
		code := connect.CodeUnavailable
		if errors.Is(err, errNoLogin) {
			code = connect.CodeUnauthenticated
		}
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, err)) // The browser has gone if this fails.
	})
}

func describeLogin(w http.ResponseWriter, _ *http.Request, s session) error {
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(map[string]any{
		"area": s.holder.Area, "role": s.holder.Role, "name": s.holder.Name, "expires": s.Expires.AsTime(),
	})
}

func (p *page) logOut(_ http.ResponseWriter, r *http.Request, _ session) error {
	return p.logins.end(r.Context(), loginOf(r))
}

// read makes a call as the login's holder. The call is built afresh from the question, so nothing
// else that one caller sends can shape another's answer.
func (p *page) read(w http.ResponseWriter, r *http.Request, s session) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if err != nil {
		return err
	}
	q := question{
		area: s.holder.Area, procedure: r.URL.Path, body: string(body),
		gzip: strings.Contains(r.Header.Get("Accept-Encoding"), "gzip"),
	}
	a, err := p.batches.ask(r.Context(), q, func(w http.ResponseWriter) {
		ctx := identity.NewContext(context.Background(), s.holder)
		call, _ := http.NewRequestWithContext(ctx, http.MethodPost, q.procedure, bytes.NewReader(body)) // The path is ours.
		call.Header.Set("Content-Type", "application/json")
		if q.gzip {
			call.Header.Set("Accept-Encoding", "gzip")
		}
		p.reads.ServeHTTP(w, call)
	})
	if err == nil && s.unsure { // The read may have brought the news.
		_, err = p.logins.holder(s.Login)
	}
	if err == nil {
		a.send(w)
	}
	return err
}
