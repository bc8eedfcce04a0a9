package consul

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// This file has the reads of one service.

// maxCachedServices is above the services of the largest fleet. It only bounds the queries for absent ones.
const maxCachedServices = 1 << 17

type nodeEntry struct {
	ID, Node, Address, Datacenter string
	TaggedAddresses, Meta         map[string]string
}

// A healthEntry is one instance. It has one check, which stands for its own and for the liveness of its host.
type healthEntry struct {
	Node    nodeEntry
	Service serviceEntry
	Checks  [1]checkEntry
}

// A cachedEntry encodes a healthEntry at most once for each of the two calls, however many queries return it.
type cachedEntry struct {
	healthEntry
	encodeForHealth, encodeForCatalog func() ([]byte, error)
}

func newCachedEntry(entry healthEntry) cachedEntry {
	node, service := &entry.Node, &entry.Service
	return cachedEntry{entry, sync.OnceValues(func() ([]byte, error) { return json.Marshal(&entry) }), sync.OnceValues(func() ([]byte, error) {
		return json.Marshal(map[string]any{
			"ID": node.ID, "Node": node.Node, "Address": node.Address, "Datacenter": node.Datacenter, "TaggedAddresses": node.TaggedAddresses, "NodeMeta": node.Meta,
			"ServiceID": service.ID, "ServiceName": service.Service, "ServiceAddress": service.Address, "ServicePort": service.Port,
			"ServiceTags": service.Tags, "ServiceMeta": service.Meta, "ServiceWeights": service.Weights,
		})
	})}
}

// A serviceCache holds the last result for one service, so that many blocked queries share the work of each sync.
type serviceCache struct {
	// usedAt is guarded by the mutex of the Catalog.
	usedAt time.Time

	mutex sync.Mutex
	head  *schema.Head
	// sections are the members, the withdrawn endpoints and the details under head.
	sections [3][]schema.Endpoint
	// byDatacenter also keeps a datacenter that has lost its last instance, for its index.
	byDatacenter map[string]indexedEntries
	// firstIndex is that of any other datacenter.
	firstIndex int64
}

// indexedEntries is immutable.
type indexedEntries struct {
	entries []cachedEntry
	index   int64
}

func (c *Catalog) getServiceCache(service string) *serviceCache {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.services[service] == nil {
		if len(c.services) == maxCachedServices {
			clear(c.services)
		}
		c.services[service] = &serviceCache{byDatacenter: map[string]indexedEntries{}}
	}
	c.services[service].usedAt = time.Now()
	return c.services[service]
}

// chooseResolver prefers a fresh mirror, which has no limit on the number of services.
func (c *Catalog) chooseResolver() (*names.Blocking, error) {
	if mirror := c.list.mirror.Load(); mirror != nil && mirror.Status().TTL > 0 {
		return mirror, nil
	}
	if resolver := c.GetResolver(); resolver != nil {
		return resolver, nil
	}
	return nil, fmt.Errorf("%w: no replica has supplied the epoch chain", names.ErrNotFresh)
}

// resolveSections returns fresh sections of service under one head.
func resolveSections(ctx context.Context, resolver *names.Blocking, service string) (sections [3][]schema.Endpoint, head *schema.Head, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	queries := [3]names.Query{{Service: service, All: true}, {Service: service, All: true, Withdrawn: true}, {Service: service, All: true, Details: true}}
	for ctx.Err() == nil {
		var answers [3]names.Answer
		var uncached errgroup.Group // Those share one sync.
		for index, query := range queries {
			if answers[index], err = resolver.Lookup(query); err != nil {
				uncached.Go(func() (err error) { answers[index], err = resolver.Resolve(ctx, query); return err })
			}
		}
		if err := uncached.Wait(); err != nil {
			return sections, nil, err
		}
		if head = answers[0].Head; !slices.ContainsFunc(answers[1:], func(other names.Answer) bool { return other.Head.Tree != head.Tree }) {
			return [3][]schema.Endpoint{answers[0].Endpoints, answers[1].Endpoints, answers[2].Endpoints}, head, nil
		}
	}
	return sections, nil, names.ErrOverloaded
}

// readService returns the instances of service in datacenter, and their index.
func (c *Catalog) readService(ctx context.Context, service, datacenter string) ([]cachedEntry, int64, error) {
	resolver, err := c.chooseResolver()
	if err != nil {
		return nil, 0, err
	}
	sections, head, err := resolveSections(ctx, resolver, service)
	if err != nil {
		return nil, 0, err
	}
	cache := c.getServiceCache(service)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if err := cache.update(sections, head); err != nil {
		return nil, 0, err
	}
	result := cache.byDatacenter[datacenter]
	return result.entries, cmp.Or(result.index, cache.firstIndex), nil
}

func (s *serviceCache) update(sections [3][]schema.Endpoint, head *schema.Head) error {
	if !isLaterHead(head, s.head) { // A later head is fresh too.
		return nil
	}
	if s.head == nil || !slices.EqualFunc(sections[:], s.sections[:], slices.Equal) {
		instances, err := listInstances(sections)
		if err != nil {
			return err
		}
		entries := map[string][]cachedEntry{}
		for datacenter := range s.byDatacenter {
			entries[datacenter] = nil
		}
		for _, entry := range instances {
			entries[entry.Node.Datacenter] = append(entries[entry.Node.Datacenter], newCachedEntry(entry))
		}
		for datacenter, list := range entries {
			slices.SortStableFunc(list, func(a, b cachedEntry) int {
				return cmp.Or(cmp.Compare(a.Node.Node, b.Node.Node), cmp.Compare(a.Service.ID, b.Service.ID))
			})
			if !slices.EqualFunc(list, s.byDatacenter[datacenter].entries, func(a, b cachedEntry) bool { return reflect.DeepEqual(a.healthEntry, b.healthEntry) }) {
				s.byDatacenter[datacenter] = indexedEntries{list, head.Size}
			}
		}
	}
	s.head, s.sections, s.firstIndex = head, sections, cmp.Or(s.firstIndex, head.Size)
	return nil
}

// listInstances takes the members, the withdrawn endpoints and the details of one service under one head.
func listInstances(sections [3][]schema.Endpoint) (entries []healthEntry, err error) {
	details, err := nametrie.JoinDetails(sections[2])
	if err != nil {
		return nil, err
	}
	isDown := nametrie.ListDownMembers(sections[2])
	for index, section := range sections[:2] {
		for _, endpoint := range section {
			status := passing
			if sectionKinds[index] == nametrie.Withdrawn || isDown[endpoint.Instance] { // Only DNS keeps the endpoints of hosts that are down.
				status = critical
			}
			entries = append(entries, newHealthEntry(endpoint, status, details[endpoint.Instance]))
		}
	}
	return entries, nil
}

// getRegisteredName returns service in the case in which an instance with details was registered. Details may be nil.
func getRegisteredName(service string, details *nametrie.EndpointDetails) string {
	if details != nil && config.NormalizeName(details.Metadata[nameKey]) == service { // Any host can set that key.
		return details.Metadata[nameKey]
	}
	return service
}

// deriveNodeID returns a UUID. Clients identify an instance by that of its node and the ID of its service.
func deriveNodeID(node string) string {
	digest := sha256.Sum256([]byte(node))
	return fmt.Sprintf("%x-%x-%x-%x-%x", digest[:4], digest[4:6], digest[6:8], digest[8:10], digest[10:16])
}

// newHealthEntry names the node by its IP address if details is nil.
func newHealthEntry(endpoint schema.Endpoint, status checkStatus, details *nametrie.EndpointDetails) healthEntry {
	address, _ := netip.ParseAddrPort(endpoint.Address) // The log has only such addresses of a service.
	ip := address.Addr().String()
	details = cmp.Or(details, &nametrie.EndpointDetails{Host: ip})
	if _, isWarning := details.Metadata[warningKey]; isWarning && status == passing {
		status = warning
	}
	service := newServiceEntry(&serviceDefinition{
		ID: cmp.Or(details.Metadata[idKey], endpoint.Instance), Name: getRegisteredName(endpoint.Service, details),
		Tags: details.Tags, Meta: details.Metadata, Address: ip, Port: int(address.Port()),
	}, endpoint.Datacenter)
	check := checkEntry{Node: details.Host, CheckID: "septet:" + endpoint.Instance, Name: "Septet health", ServiceID: service.ID, ServiceName: service.Service, Status: status, ServiceTags: service.Tags}
	check.Output = endpoint.Address // So a watch of the checks also reports a new address.
	node := nodeEntry{ID: deriveNodeID(details.Host), Node: details.Host, Address: ip, Datacenter: endpoint.Datacenter, TaggedAddresses: map[string]string{}, Meta: map[string]string{}}
	return healthEntry{node, service, [1]checkEntry{check}}
}

// selectEntries serves a query for the instances that have every tag of request.
func (c *Catalog) selectEntries(response http.ResponseWriter, request *http.Request, encodeEntry func(*cachedEntry) ([]byte, error)) (encodedArray, error) {
	service, datacenter := config.NormalizeName(request.PathValue("name")), c.getDatacenter(request)
	isPassingOnly, err := isFlagSet(request, "passing")
	if err = cmp.Or(err, markBadRequest(schema.ValidateService(service))); err != nil {
		return nil, err
	}
	entries, err := serveBlockingQuery(c, response, request, func(ctx context.Context) ([]cachedEntry, int64, error) {
		return c.readService(ctx, service, datacenter)
	})
	if err != nil {
		return nil, err
	}
	selected, tags := make([]json.RawMessage, 0, len(entries)), request.URL.Query()["tag"]
	for index := range entries {
		entry := &entries[index]
		lacksTag := func(tag string) bool {
			return tag != "" && !slices.ContainsFunc(entry.Service.Tags, func(held string) bool { return strings.EqualFold(held, tag) })
		}
		if isPassingOnly && entry.Checks[0].Status != passing || slices.ContainsFunc(tags, lacksTag) {
			continue
		}
		encoded, err := encodeEntry(entry)
		if err != nil {
			return nil, err
		}
		selected = append(selected, encoded)
	}
	return selected, nil
}

func (c *Catalog) listHealthEntries(response http.ResponseWriter, request *http.Request) (any, error) {
	return c.selectEntries(response, request, func(entry *cachedEntry) ([]byte, error) { return entry.encodeForHealth() })
}

func (c *Catalog) listCatalogEntries(response http.ResponseWriter, request *http.Request) (any, error) {
	return c.selectEntries(response, request, func(entry *cachedEntry) ([]byte, error) { return entry.encodeForCatalog() })
}
