package workloadapi

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/schema"
)

// A selector is the UserID and GroupID of an Instance.
type selector struct{ userID, groupID int }

// An Index holds the instances by the callers that they select, so that a change wakes only the streams of
// those callers. The zero value is empty, and it is safe for concurrent use.
type Index struct {
	mutex     sync.Mutex
	selectors map[schema.InstanceName]selector
	instances map[selector]map[schema.InstanceName]Instance
	// changed has a channel, which the next change closes, for each selector that a stream has watched.
	changed map[selector]chan struct{}
}

// Update adds or replaces upserts and deletes removals in one step.
func (x *Index) Update(upserts []Instance, removals []schema.InstanceName) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.instances == nil {
		x.selectors, x.instances, x.changed = map[schema.InstanceName]selector{}, map[selector]map[schema.InstanceName]Instance{}, map[selector]chan struct{}{}
	}
	for _, name := range removals {
		x.removeInstance(name)
	}
	for _, instance := range upserts {
		x.removeInstance(instance.Name)
		key := selector{instance.UserID, instance.GroupID}
		if x.instances[key] == nil {
			x.instances[key] = map[schema.InstanceName]Instance{}
		}
		x.selectors[instance.Name], x.instances[key][instance.Name] = key, instance
		x.notifyStreams(key)
	}
}

func (x *Index) removeInstance(name schema.InstanceName) {
	key, isPresent := x.selectors[name]
	if !isPresent {
		return
	}
	delete(x.selectors, name)
	if delete(x.instances[key], name); len(x.instances[key]) == 0 {
		delete(x.instances, key)
	}
	x.notifyStreams(key)
}

func (x *Index) notifyStreams(key selector) {
	if changed := x.changed[key]; changed != nil {
		close(changed)
		delete(x.changed, key)
	}
}

func listSelectors(c unixsocket.Caller) []selector {
	return []selector{{c.UserID, c.GroupID}, {c.UserID, AnyID}, {AnyID, c.GroupID}, {AnyID, AnyID}}
}

// HasInstance reports whether an instance selects c.
func (x *Index) HasInstance(c unixsocket.Caller) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.ContainsFunc(listSelectors(c), func(key selector) bool { return x.instances[key] != nil })
}

// watchInstances returns, in order, the instances as which c may act. If there are any, one of changes is closed when they differ.
func (x *Index) watchInstances(c unixsocket.Caller) (instances []Instance, changes []<-chan struct{}) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, key := range listSelectors(c) {
		instances = slices.AppendSeq(instances, maps.Values(x.instances[key]))
	}
	if len(instances) == 0 {
		return nil, nil
	}
	for _, key := range listSelectors(c) {
		if x.changed[key] == nil {
			x.changed[key] = make(chan struct{})
		}
		changes = append(changes, x.changed[key])
	}
	slices.SortFunc(instances, func(a, b Instance) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.Name.Service, b.Name.Service), cmp.Compare(a.Name.Instance, b.Name.Instance))
	})
	return instances, changes
}
