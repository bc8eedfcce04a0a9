package consul

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A serviceList derives the services of each datacenter, with their tags, from the changes of a mirror. The keys of the
// name trie are hashes, so no smaller proof lists them.
type serviceList struct {
	// mirror is nil while none runs.
	mirror atomic.Pointer[names.Blocking]

	mutex  sync.Mutex
	stop   func()
	usedAt time.Time
	// The other fields describe leaves, which is the trie under head. FirstIndex is that of an unknown datacenter.
	leaves      trie.Trie
	head        *schema.Head
	firstIndex  int64
	datacenters map[string]*datacenterList
}

type datacenterList struct {
	// endpointCounts is by service, and includes the withdrawn ones.
	endpointCounts map[string]int
	// tags is by service, and is replaced at each change.
	tags  map[string][]string
	index int64
}

func (l *serviceList) stopMirror(minIdleTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stop != nil && time.Since(l.usedAt) >= minIdleTime {
		l.mirror.Store(nil)
		l.stop()
		l.stop, l.leaves, l.head, l.firstIndex, l.datacenters = nil, trie.Trie{}, nil, 0, nil
	}
}

// readList calls read with the mutex, once the list is fresh. Only a mirror that has never been fresh is waited for.
func (c *Catalog) readList(ctx context.Context, read func(*serviceList)) error {
	ctx, cancel := context.WithTimeout(ctx, fillTimeout)
	defer cancel()
	for {
		isFilling, err := c.updateList(ctx, read)
		if err == nil || !isFilling {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(pollInterval):
		}
	}
}

func (c *Catalog) updateList(ctx context.Context, read func(*serviceList)) (isFilling bool, err error) {
	l := &c.list
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if resolver := c.GetResolver(); l.stop == nil && resolver != nil && c.lifetime.Err() == nil {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		mirror, stop, err := c.StartMirror(ctx)
		if err != nil {
			return false, err
		}
		l.mirror.Store(mirror)
		l.stop, l.datacenters = stop, map[string]*datacenterList{}
	}
	if l.usedAt = time.Now(); l.stop == nil {
		return false, fmt.Errorf("%w: no replica has supplied the epoch chain", names.ErrNotFresh)
	}
	leaves, status := l.mirror.Load().GetMirror()
	if status.TTL == 0 {
		return l.head == nil && c.GetResolver().Status().TTL > 0, cmp.Or(status.Err, names.ErrNotFresh)
	}
	if isLaterHead(status.Head, l.head) {
		if err := l.applyChanges(leaves, status.Head); err != nil {
			return false, err
		}
	}
	read(l)
	return false, nil
}

// applyChanges takes time in proportion to the changed leaves, and to the details of their services.
func (l *serviceList) applyChanges(next trie.Trie, head *schema.Head) error {
	// changed has the datacenters in which a service may have appeared, ended, or changed its tags.
	changed := map[string]map[string]bool{}
	for difference, tries := range map[int][2]trie.Trie{1: {next, l.leaves}, -1: {l.leaves, next}} {
		for _, value := range tries[0].ChangedSince(tries[1]) {
			leaf, _ := nametrie.ParseLeaf(string(value))
			kind := leaf.Section.Kind
			if kind != nametrie.Members && kind != nametrie.Withdrawn && kind != nametrie.Details || schema.ValidateService(leaf.Service) != nil {
				continue
			}
			if l.datacenters[leaf.Datacenter] == nil {
				l.datacenters[leaf.Datacenter] = &datacenterList{endpointCounts: map[string]int{}, tags: map[string][]string{}}
			}
			if kind != nametrie.Details {
				l.datacenters[leaf.Datacenter].endpointCounts[leaf.Service] += difference
			}
			if changed[leaf.Service] == nil {
				changed[leaf.Service] = map[string]bool{}
			}
			changed[leaf.Service][leaf.Datacenter] = true
		}
	}
	l.leaves, l.head, l.firstIndex = next, head, cmp.Or(l.firstIndex, head.Size)
	for service, datacenters := range changed {
		tags, err := listTags(next, service)
		if err != nil {
			return err
		}
		for datacenter := range datacenters {
			l.datacenters[datacenter].setService(service, append([]string{}, slices.Sorted(maps.Keys(tags[datacenter]))...), head.Size)
		}
	}
	return nil
}

// listTags returns the set of the tags of service in each datacenter.
func listTags(leaves trie.Trie, service string) (map[string]map[string]bool, error) {
	var chunks []schema.Endpoint
	for _, value := range leaves.Scan(nametrie.ServicePrefix(nametrie.Section{Kind: nametrie.Details}.GetSubtreeName(service))) {
		leaf, _ := nametrie.ParseLeaf(string(value))
		chunks = append(chunks, leaf.Endpoint)
	}
	details, err := nametrie.JoinDetails(chunks)
	if err != nil {
		return nil, err
	}
	tags := map[string]map[string]bool{}
	for _, chunk := range chunks {
		if tags[chunk.Datacenter] == nil {
			tags[chunk.Datacenter] = map[string]bool{}
		}
		for _, tag := range details[chunk.Instance].Tags {
			tags[chunk.Datacenter][tag] = true
		}
	}
	return tags, nil
}

func (d *datacenterList) setService(service string, tags []string, size int64) {
	previous, wasListed := d.tags[service]
	isListed := d.endpointCounts[service] > 0
	if !isListed {
		delete(d.endpointCounts, service)
	}
	if isListed == wasListed && (!isListed || slices.Equal(previous, tags)) {
		return
	}
	if d.index != size {
		d.tags, d.index = maps.Clone(d.tags), size
	}
	if d.tags[service] = tags; !isListed {
		delete(d.tags, service)
	}
}

func (c *Catalog) listServices(response http.ResponseWriter, request *http.Request) (any, error) {
	datacenter := c.getDatacenter(request)
	return serveBlockingQuery(c, response, request, func(ctx context.Context) (tags map[string][]string, index int64, err error) {
		err = c.readList(ctx, func(l *serviceList) {
			list := cmp.Or(l.datacenters[datacenter], &datacenterList{tags: map[string][]string{}})
			tags, index = list.tags, cmp.Or(list.index, l.firstIndex)
		})
		return tags, index, err
	})
}

// listDatacenters gives the agent's own first, and then the others that have an endpoint.
func (c *Catalog) listDatacenters(_ http.ResponseWriter, request *http.Request) (any, error) {
	datacenters := []string{c.Datacenter}
	err := c.readList(request.Context(), func(l *serviceList) {
		for _, name := range slices.Sorted(maps.Keys(l.datacenters)) {
			if name != c.Datacenter && len(l.datacenters[name].tags) > 0 {
				datacenters = append(datacenters, name)
			}
		}
	})
	return datacenters, err
}
