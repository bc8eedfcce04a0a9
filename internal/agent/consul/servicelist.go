package consul

import (
	"cmp"
	"context"
	"encoding/json"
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

// A serviceList derives the services of each datacenter, with their tags and checks, from the changes of a mirror. The keys of the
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
	// services has those with an endpoint in the datacenter, which may be withdrawn.
	services map[string]*listedService
	// tags is by the name that instances were registered with, and is replaced at each change.
	tags map[string][]string
	// index is that of tags, and checksIndex that of the checks of all services.
	index, checksIndex int64
}

type listedService struct {
	// endpointCount includes the withdrawn ones.
	endpointCount int
	// tags is the part of the datacenter's that belongs to this service.
	tags map[string][]string
	// checks has one for each endpoint, and is nil from a change until a call needs it.
	checks encodedArray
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

// sectionKinds is in the order of the sections of a serviceCache.
var sectionKinds = [3]nametrie.SectionKind{nametrie.Members, nametrie.Withdrawn, nametrie.Details}

func listSection(leaves trie.Trie, service string, kind nametrie.SectionKind) (endpoints []schema.Endpoint) {
	for _, value := range leaves.Scan(nametrie.ServicePrefix(nametrie.Section{Kind: kind}.GetSubtreeName(service))) {
		leaf, _ := nametrie.ParseLeaf(string(value))
		endpoints = append(endpoints, leaf.Endpoint)
	}
	return endpoints
}

// applyChanges takes time in proportion to the changed leaves, and to the details of their services.
func (l *serviceList) applyChanges(next trie.Trie, head *schema.Head) error {
	// changed has the datacenters in which an instance of a service may have appeared, ended or changed.
	changed := map[string]map[string]bool{}
	for difference, tries := range map[int][2]trie.Trie{1: {next, l.leaves}, -1: {l.leaves, next}} {
		for _, value := range tries[0].ChangedSince(tries[1]) {
			leaf, _ := nametrie.ParseLeaf(string(value))
			if !slices.Contains(sectionKinds[:], leaf.Section.Kind) || schema.ValidateService(leaf.Service) != nil {
				continue
			}
			if changed[leaf.Service] == nil {
				changed[leaf.Service] = map[string]bool{}
			}
			changed[leaf.Service][leaf.Datacenter] = true
			if listed := l.ensureService(leaf.Datacenter, leaf.Service); leaf.Section.Kind != nametrie.Details {
				listed.endpointCount += difference
			}
		}
	}
	l.leaves, l.head, l.firstIndex = next, head, cmp.Or(l.firstIndex, head.Size)
	for service, datacenters := range changed {
		details, err := groupDetails(listSection(next, service, nametrie.Details))
		if err != nil {
			return err
		}
		for datacenter := range datacenters {
			l.datacenters[datacenter].updateService(service, details[datacenter], head.Size)
		}
	}
	return nil
}

func (l *serviceList) ensureService(datacenter, service string) *listedService {
	if l.datacenters[datacenter] == nil {
		l.datacenters[datacenter] = &datacenterList{services: map[string]*listedService{}, tags: map[string][]string{}}
	}
	services := l.datacenters[datacenter].services
	if services[service] == nil {
		services[service] = new(listedService)
	}
	return services[service]
}

// groupDetails returns the details in chunks by datacenter and instance.
func groupDetails(chunks []schema.Endpoint) (map[string]map[string]*nametrie.EndpointDetails, error) {
	details, err := nametrie.JoinDetails(chunks)
	if err != nil {
		return nil, err
	}
	grouped := map[string]map[string]*nametrie.EndpointDetails{}
	for _, chunk := range chunks {
		if chunk.Address == nametrie.DownFlag {
			continue
		}
		if grouped[chunk.Datacenter] == nil {
			grouped[chunk.Datacenter] = map[string]*nametrie.EndpointDetails{}
		}
		grouped[chunk.Datacenter][chunk.Instance] = details[chunk.Instance]
	}
	return grouped, nil
}

// collectTags returns the distinct tags of each name with which one of the endpointCount instances of service was registered.
func collectTags(service string, details map[string]*nametrie.EndpointDetails, endpointCount int) map[string][]string {
	tags := map[string][]string{}
	if endpointCount > len(details) {
		tags[service] = nil
	}
	for _, instance := range details {
		name := getRegisteredName(service, instance)
		tags[name] = append(tags[name], instance.Tags...)
	}
	for name, repeated := range tags {
		slices.Sort(repeated)
		tags[name] = append([]string{}, slices.Compact(repeated)...)
	}
	return tags
}

// updateService follows a change of service in the log of size. Details has those of its instances in d.
func (d *datacenterList) updateService(service string, details map[string]*nametrie.EndpointDetails, size int64) {
	listed := d.services[service]
	listed.checks, d.checksIndex = nil, size
	if listed.endpointCount == 0 {
		delete(d.services, service)
	}
	tags := collectTags(service, details, listed.endpointCount)
	if maps.EqualFunc(tags, listed.tags, slices.Equal) {
		return
	}
	if d.index != size {
		d.tags, d.index = maps.Clone(d.tags), size
	}
	for name := range listed.tags {
		delete(d.tags, name)
	}
	maps.Copy(d.tags, tags)
	listed.tags = tags
}

// collectChecks returns the checks of each service in datacenter, in the order of the services. It encodes only what has changed.
func (l *serviceList) collectChecks(datacenter string) (checks []encodedArray, err error) {
	if l.datacenters[datacenter] == nil {
		return nil, nil
	}
	services := l.datacenters[datacenter].services
	for _, service := range slices.Sorted(maps.Keys(services)) {
		listed := services[service]
		if listed.checks == nil {
			if listed.checks, err = encodeChecks(l.leaves, service, datacenter); err != nil {
				return nil, err
			}
		}
		checks = append(checks, listed.checks)
	}
	return checks, nil
}

func encodeChecks(leaves trie.Trie, service, datacenter string) (checks encodedArray, err error) {
	var sections [3][]schema.Endpoint
	for index, kind := range sectionKinds {
		sections[index] = listSection(leaves, service, kind)
	}
	entries, err := listInstances(sections)
	for _, entry := range entries {
		if entry.Node.Datacenter != datacenter {
			continue
		}
		encoded, err := json.Marshal(&entry.Checks[0])
		if err != nil {
			return nil, err
		}
		checks = append(checks, encoded)
	}
	return checks, err
}

// listChecks returns the check of every instance in the datacenter. A blocked query reads only the index at each sync.
func (c *Catalog) listChecks(response http.ResponseWriter, request *http.Request) (any, error) {
	datacenter := c.getDatacenter(request)
	var checks []encodedArray
	var collectedIndex int64
	_, err := serveBlockingQuery(c, response, request, func(ctx context.Context) (struct{}, int64, error) {
		var collectErr error
		err := c.readList(ctx, func(l *serviceList) {
			if index := l.getChecksIndex(datacenter); index != collectedIndex {
				checks, collectErr = l.collectChecks(datacenter)
				collectedIndex = index
			}
		})
		return struct{}{}, collectedIndex, cmp.Or(err, collectErr)
	})
	if err != nil {
		return nil, err
	}
	return append(encodedArray{}, slices.Concat(checks...)...), nil
}

func (l *serviceList) getChecksIndex(datacenter string) int64 {
	if list := l.datacenters[datacenter]; list != nil {
		return list.checksIndex
	}
	return l.firstIndex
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
