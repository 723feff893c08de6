package controlroom

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"

	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/serve/rpc"
)

//go:embed page
var assets embed.FS

// Site is a page and the calls that it makes. None may be CreateLogin, or a login could renew itself for ever.
type Site struct {
	// Front names the page's HTML file.
	Front          string
	Reads, Actions []string
	// Gate is that of the replica's API, so a login can do nothing that its certificate cannot.
	Gate rpc.Gate
	// Calls serves the reads and the actions, with PageOptions.
	Calls http.Handler
}

// PageOptions are those of a service that browsers call.
func PageOptions(gate rpc.Gate) connect.HandlerOption {
	// A page that is open during an upgrade may be of a later release than this replica.
	lenient := rpc.WithJSON(protojson.UnmarshalOptions{DiscardUnknown: true})
	return connect.WithHandlerOptions(gate.Options(maxRequestBytes), lenient, connect.WithCompressMinBytes(1<<10))
}

// page serves browsers.
type page struct {
	Site
	url     string
	logins  *logins
	batches *batches
}

// Page returns the handler for browsers. Its files hold no data, and all else takes a login.
func (g *Group) Page(site Site) http.Handler {
	p := &page{Site: site, url: g.Node.Page.URL, logins: g.logins, batches: newBatches(rate.NewLimiter(readsPerSecond, readBurst))}
	files, _ := fs.Sub(assets, "page") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, site.Front) })
	mux.Handle("GET /login", p.guarded(describeLogin))
	mux.Handle("DELETE /login", p.guarded(p.logOut))
	for _, procedure := range site.Reads {
		mux.Handle("POST "+procedure, p.guarded(p.read))
	}
	for _, procedure := range site.Actions {
		mux.Handle("POST "+procedure, p.guarded(p.act))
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
		if err == nil || r.Method == http.MethodDelete && errors.Is(err, errUnverified) { // A log-out must leave nothing valid.
			err = serve(w, r, s)
		}
		if err == nil {
			return
		}
		code := connect.CodeUnavailable
		if errors.Is(err, errNoLogin) {
			code = connect.CodeUnauthenticated
		} else if errors.Is(err, errDenied) {
			code = connect.CodePermissionDenied
		}
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, err)) // The browser has gone if this fails.
	})
}

func describeLogin(w http.ResponseWriter, _ *http.Request, s session) error {
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(map[string]any{
		"area": s.holder.Area, "role": s.holder.Role, "name": s.holder.Name, "expires": s.Expires.AsTime(), "mayAct": s.MayAct,
	})
}

func (p *page) logOut(_ http.ResponseWriter, r *http.Request, _ session) error {
	return p.logins.end(r.Context(), loginOf(r))
}

// questionOf returns what a request asks, if the login's holder may ask it.
func (p *page) questionOf(w http.ResponseWriter, r *http.Request, s session) (question, error) {
	if !p.Gate.Admits(s.holder, r.URL.Path) {
		return question{}, fmt.Errorf("%w: %s may not make this call", errDenied, s.holder)
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	return question{
		area: s.holder.Area, procedure: r.URL.Path, body: string(body),
		gzip: strings.Contains(r.Header.Get("Accept-Encoding"), "gzip"),
	}, err
}

// call makes a call as the login's holder. The call is built afresh from the question, so nothing
// else that one caller sends can shape another's answer.
func (p *page) call(ctx context.Context, w http.ResponseWriter, q question, s session) {
	ctx = identity.NewContext(ctx, s.holder)
	call, _ := http.NewRequestWithContext(ctx, http.MethodPost, q.procedure, strings.NewReader(q.body)) // The path is ours.
	call.Header.Set("Content-Type", "application/json")
	if q.gzip {
		call.Header.Set("Accept-Encoding", "gzip")
	}
	p.Calls.ServeHTTP(w, call)
}

func (p *page) confirm(r *http.Request) error {
	return p.logins.confirm(r.Context(), connlimit.Source(r.RemoteAddr), loginOf(r), p.Gate.Policy[r.URL.Path].Majority != rpc.EvenAlone)
}

// read shares its answer with the organisation's other pages that ask the same.
func (p *page) read(w http.ResponseWriter, r *http.Request, s session) error {
	q, err := p.questionOf(w, r, s)
	if err != nil {
		return err
	}
	a, err := p.batches.ask(r.Context(), q, func(w http.ResponseWriter) { p.call(context.Background(), w, q, s) })
	if err == nil && a.status != http.StatusServiceUnavailable {
		err = p.confirm(r)
	}
	if err == nil {
		a.send(w)
	}
	return err
}
