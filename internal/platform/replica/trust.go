package replica

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/time/rate"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
)

// A node's trust file is copied to the group's store, and from there to every member. So a
// revocation is as durable as a version, and a member with an old disk has it before it answers.
// So are the partners' later cards, which a node follows without its party.
const (
	trustKey      = "replica/trust"
	trustInterval = time.Second
	maxTrustBytes = 4 << 20
	cardsAtOnce   = 100
)

// cardKey begins with the trust file's key, so that one watch and one read cover them all.
func cardKey(area string) string { return trustKey + "-card" + area }

// keepTrust follows the node's files and the group's store, until ctx ends.
func (r *Replica) keepTrust(ctx context.Context) {
	written := r.Watch(ctx, trustKey)
	credentials, log := r.node.Credentials, news{log: r.log, last: map[string]string{}}
	var sharedSeen map[string]*x509.Certificate
	for {
		err := r.node.Reload()
		if r.Ready() == nil {
			if shared := r.shareTrust(ctx, r.readOwnCopy(ctx, trustKey)); shared != errTrustRaced && ctx.Err() == nil {
				err = errors.Join(err, shared)
			}
			for _, partner := range credentials.Trust().Partners {
				if shared := r.shareCard(ctx, partner.Area, r.readOwnCopy(ctx, cardKey(partner.Area))); shared != errTrustRaced && ctx.Err() == nil {
					err = errors.Join(err, shared)
				}
			}
			sharedSeen, _ = r.shareSeen(ctx, sharedSeen) // A store that takes no writes says so elsewhere.
		}
		credentials.CloseExpired(time.Now())
		log.tell(slog.LevelInfo, "trust file in force", "serial", credentials.Trust().Own.Serial)
		log.tell(slog.LevelWarn, "cannot keep the credentials up to date", "cause", err)
		log.tell(slog.LevelWarn, "refused a certificate", "cause", credentials.LastRefusal())
		select {
		case <-written:
		case <-machine.NextBeat(trustInterval):
		case <-ctx.Done():
			return
		}
	}
}

// news logs a message only when its value has changed, and is not nil.
type news struct {
	log  *slog.Logger
	last map[string]string
}

func (n news) tell(level slog.Level, message, key string, value any) {
	text := fmt.Sprint(value)
	if value != nil && text != n.last[message] {
		n.log.Log(context.Background(), level, message, key, value)
	}
	n.last[message] = text
}

// adoptStoredTrust takes up a snapshot's trust file and cards before anything is read from it. A member that was
// cut off during a revocation would otherwise answer the holder's waiting calls as it catches up.
func (r *Replica) adoptStoredTrust(ctx context.Context, snapshot mvcc.ReadView) error {
	found, err := readSpan(ctx, snapshot, store.Span{Key: trustKey, Prefix: true, KeysOnly: true})
	var revision int64
	for _, entry := range found {
		revision = max(revision, entry.Revision)
	}
	if len(found) == 0 || revision == r.adoptedTrust.Load() {
		return err
	}
	if found, err = readSpan(ctx, snapshot, store.Under(trustKey)); err != nil {
		return err
	}
	for _, entry := range found { // The trust file comes first, and may admit the authority that signed the card.
		if entry.Key == trustKey {
			_ = r.node.OfferStored(entry.Value) // keepTrust logs what is wrong with it.
		} else {
			r.node.OfferCard(entry.Value)
		}
	}
	r.adoptedTrust.Store(revision)
	return nil
}

// ShareTrust returns nil once a majority of the group has stored the node's trust file.
func (r *Replica) ShareTrust(ctx context.Context) error { return r.share(ctx, trustKey, r.shareTrust) }

func (r *Replica) share(ctx context.Context, key string, merge func(context.Context, []byte) error) error {
	for {
		var stored []byte
		if err := store.Read(ctx, r, store.Bytes(key, &stored)); err != nil {
			return err
		}
		if err := merge(ctx, stored); err != errTrustRaced {
			return err
		}
	}
}

// replaceSigned puts the change down to the authority which signed the document, since anybody may carry that.
func (r *Replica) replaceSigned(ctx context.Context, key string, stored, document []byte, authority, changes string) error {
	done, err := audit.Write(audit.WithCaller(ctx, audit.Caller{Name: authority, At: time.Now()}), r, store.Change{
		If:  []store.Condition{{Key: key, Exists: stored != nil, Value: stored}},
		Put: []store.Entry{{Key: key, Value: document}},
	}, audit.Note{Subject: pb.AuditEntry_SUBJECT_TRUST, Text: changes})
	if err == nil && !done {
		return errTrustRaced
	}
	return err
}

var errTrustRaced = errors.New("another member has just stored a trust file")

// shareTrust leaves the node and the store with the later of their files.
func (r *Replica) shareTrust(ctx context.Context, stored []byte) error {
	if stored != nil {
		// One that is not signed is from a retired authority, or came with a backup.
		err := r.node.OfferStored(stored)
		if err != nil && !errors.Is(err, identity.ErrNotSigned) {
			return fmt.Errorf("the group's trust file: %w", err)
		}
	}
	own := r.node.Credentials.Trust()
	if own.SaysTheSameAs(stored) {
		return nil
	}
	earlier, _ := identity.ParseTrust(stored) // It is nil for the first file.
	return r.replaceSigned(ctx, trustKey, stored, own.Document, "the party's authority", own.ChangesSince(earlier))
}

// FollowCard takes up a partner's later card, has the group store it, and reports whether it was one.
func (r *Replica) FollowCard(ctx context.Context, area string, document []byte) bool {
	// Each costs a write and an audit entry. Only true ones count, or else a stolen key could hold up its revocation.
	found, _ := r.cardPace.LoadOrStore(area, rate.NewLimiter(rate.Every(time.Minute), cardsAtOnce))
	pace := found.(*rate.Limiter)
	if card := identity.ParseSignedCard(document); pace.Tokens() < 1 || !card.IsOf(area) || !card.IsAlone() || !r.node.OfferCard(document) {
		return false
	}
	pace.Reserve()
	_ = r.ShareCard(ctx, area) // keepTrust tries again, and logs a failure.
	return true
}

// ShareCard stores a partner's later card in the group.
func (r *Replica) ShareCard(ctx context.Context, area string) error {
	return r.share(ctx, cardKey(area), func(ctx context.Context, stored []byte) error { return r.shareCard(ctx, area, stored) })
}

// shareCard leaves the node and the store with the cards of both. A stored one that the node cannot
// follow is from an authority that has been expelled, and is replaced even by a lower serial.
func (r *Replica) shareCard(ctx context.Context, area string, stored []byte) error {
	r.node.OfferCard(stored)
	trust, earlier := r.node.Credentials.Trust(), identity.ParseSignedCard(stored)
	own := trust.LaterCard(area)
	if earlier.Includes(own) {
		return nil
	}
	file, err := identity.ParseTrust(trust.Document) // It has the card as it was admitted.
	if err != nil {
		return err
	}
	authority := cmp.Or(area, "the coordination service") + "'s authority"
	return r.replaceSigned(ctx, cardKey(area), stored, own.Document, authority, own.ChangesSince(earlier, file))
}

// askPeersForTrust comes before a replica opens its port or believes a report. If its whole disk is
// an old copy, it would otherwise trust a revoked member until it had caught up.
func (r *Replica) askPeersForTrust() {
	ctx, cancel := context.WithTimeout(context.Background(), electionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range r.peers.others() {
		calls.Go(func() {
			if body, err := r.peers.post(ctx, member, trustPath); err == nil {
				defer body.Close()
				document, _ := io.ReadAll(io.LimitReader(body, maxTrustBytes))
				_ = r.node.Offer(document)
			}
		})
	}
	calls.Wait()
}

func (r *Replica) serveTrust(w http.ResponseWriter, _ *http.Request) error {
	_, err := w.Write(r.node.Credentials.Trust().Document)
	return err
}
