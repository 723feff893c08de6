package connlimit

import (
	"container/list"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var droppedConnections = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tieline_dropped_connections_total", Help: "Connections that were closed for lack of a place.",
}, []string{"port", "stage"})

func dropped(port, stage string) prometheus.Counter {
	return droppedConnections.WithLabelValues(port, stage)
}

// dropRule says which of one holder's connections loses its place.
type dropRule int

const (
	dropOldest dropRule = iota
	dropNewest
)

// pool is a fixed number of places, shared fairly among those who hold them.
type pool struct {
	drop    dropRule
	dropped prometheus.Counter

	mu      sync.Mutex
	free    int
	holders map[string]*list.List // of *place; oldest first, and none is empty
}

type place struct {
	conn   *conn
	holder string
	entry  *list.Element // nil once it has been given up
}

func newPool(places int, drop dropRule, dropped prometheus.Counter) *pool {
	return &pool{drop: drop, dropped: dropped, free: places, holders: map[string]*list.List{}}
}

// add returns a function that gives the place up, and the connection that has lost one, if any has.
func (p *pool) add(holder string, c *conn) (leave func(), loser *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holders[holder] == nil {
		p.holders[holder] = list.New()
	}
	added := &place{conn: c, holder: holder}
	added.entry = p.holders[holder].PushBack(added)
	if p.free--; p.free < 0 {
		lost := p.loser(p.holders[holder])
		p.remove(lost)
		p.dropped.Inc()
		loser = lost.conn
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.remove(added)
	}, loser
}

// loser picks a place of whoever holds the most. If several hold equally many, the newcomer's holder loses
// under the rule that drops the newest, and another holder loses otherwise.
func (p *pool) loser(newcomers *list.List) *place {
	largest := newcomers
	for _, held := range p.holders {
		winsTie := p.drop == dropOldest && largest == newcomers
		if held.Len() > largest.Len() || held.Len() == largest.Len() && winsTie {
			largest = held
		}
	}
	if p.drop == dropOldest {
		return largest.Front().Value.(*place)
	}
	return largest.Back().Value.(*place)
}

func (p *pool) remove(gone *place) {
	if gone.entry == nil {
		return
	}
	held := p.holders[gone.holder]
	if held.Remove(gone.entry); held.Len() == 0 {
		delete(p.holders, gone.holder)
	}
	gone.entry = nil
	p.free++
}
