package names

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

func (q Query) getSection() (section nametrie.Section) {
	switch alias, isAlias := strings.CutPrefix(q.Service, schema.AliasPrefix); {
	case q.Withdrawn:
		return nametrie.Section{Kind: nametrie.Withdrawn}
	case q.Details:
		return nametrie.Section{Kind: nametrie.Details}
	case q.Tag != "":
		section = nametrie.Section{Kind: nametrie.Tag, Label: q.Tag}
	case q.Port != "":
		section = nametrie.Section{Kind: nametrie.Port, Label: q.Port}
	case isAlias:
		section = nametrie.Section{Kind: nametrie.Alias, Label: alias}
	}
	if q.Datacenter != "" {
		return section.GetLocal(q.Datacenter)
	}
	return section
}

// getSectionQuery returns the query for a sample of the section that holds leaf.
func getSectionQuery(leaf *nametrie.Leaf) Query {
	section, datacenter := leaf.Section.SplitLocal()
	query := Query{Service: leaf.Service, Datacenter: datacenter, Withdrawn: section.Kind == nametrie.Withdrawn}
	switch section.Kind {
	case nametrie.Port:
		query.Port = section.Label
	case nametrie.Tag:
		query.Tag = section.Label
	case nametrie.Details:
		query.Details = true
	case nametrie.Alias:
		query.Service = schema.AliasPrefix + section.Label
	}
	return query
}

func (q Query) isAlias() bool { return strings.HasPrefix(q.Service, schema.AliasPrefix) }

// matchesLeaf takes the result of getSection.
func (q Query) matchesLeaf(section nametrie.Section, leaf *nametrie.Leaf) bool {
	return leaf.Section == section && (leaf.Service == q.Service || q.isAlias()) && (q.Instance == "" || q.Instance == leaf.Instance)
}

func (q Query) validateService() error {
	alias, isAlias := strings.CutPrefix(q.Service, schema.AliasPrefix)
	switch {
	case !isAlias && strings.HasSuffix(q.Service, schema.ReplicaSuffix):
		return schema.ValidateLabel("member name", strings.TrimSuffix(q.Service, schema.ReplicaSuffix))
	case !isAlias:
		return schema.ValidateService(q.Service)
	case q.Instance != "" || q.Port != "" || q.Tag != "" || q.Withdrawn:
		return invalid.Errorf("a query of an alias cannot select an instance, a port, a tag or withdrawn endpoints")
	default:
		return schema.ValidateAlias(alias)
	}
}

func (q Query) validateSection() (err error) {
	if (q.Withdrawn || q.Details) && q.Port+q.Tag+q.Datacenter != "" || q.Port != "" && q.Tag != "" {
		return invalid.Errorf("query sets Withdrawn together with Port, Tag or Datacenter, or both Port and Tag")
	}
	if q.Tag != "" {
		err = schema.ValidateLabel("tag", q.Tag)
	}
	if q.Port != "" {
		err = schema.ValidateLabel("port name", q.Port)
	}
	if err == nil && q.Datacenter != "" {
		err = schema.ValidateLabel("datacenter", q.Datacenter)
	}
	return err
}

// A LookupFunc is the Lookup or the Resolve of a resolver. Its methods combine the sections of a service.
type LookupFunc func(Query) (Answer, error)

// maxPairAttempts bounds the repetitions of LookUpBoth. Each needs a sync only if a record has been evicted since the last.
const maxPairAttempts = 4

// LookUpBoth returns the answers to two queries under one head, or ErrOverloaded if the cache does not keep both.
// It returns ErrNotFresh if no replica supplies two stale answers under one head.
func (lookup LookupFunc) LookUpBoth(firstQuery, secondQuery Query) (first, second Answer, err error) {
	first, err = lookup(firstQuery)
	for range maxPairAttempts {
		if err == nil {
			second, err = lookup(secondQuery)
		}
		if err == nil && first.Head.Size != second.Head.Size {
			first, err = lookup(firstQuery)
		}
		if err != nil || first.Head.Size == second.Head.Size {
			return first, second, err
		}
		// A lagging replica cannot prove a record under the resolver's head, so the fallback must supply both.
		firstQuery.prefersFallback, secondQuery.prefersFallback = first.Stale, first.Stale
	}
	if first.Stale {
		return Answer{}, Answer{}, fmt.Errorf("%w: the stale records have heads of sizes %d and %d", ErrNotFresh, first.Head.Size, second.Head.Size)
	}
	return Answer{}, Answer{}, ErrOverloaded
}

// getComplement returns the query for the withdrawn endpoints if q selects members, and the reverse.
func (q Query) getComplement() Query {
	if q.isAlias() {
		q.Details = !q.Details
	} else {
		q.Withdrawn = !q.Withdrawn
	}
	return q
}

// getWithdrawnQuery returns the query that has a leaf if q, which selects members, has only withdrawn endpoints.
func (q Query) getWithdrawnQuery() Query {
	q.Port, q.Tag = "", ""
	return q.getComplement()
}

func (q Query) canBeWithdrawn(stateVersion uint16) bool {
	switch q.getSection().Kind {
	case nametrie.Members:
		return stateVersion >= 2 && !strings.HasSuffix(q.Service, schema.ReplicaSuffix)
	case nametrie.Port, nametrie.Tag:
		return stateVersion >= 2 && q.Instance == ""
	case nametrie.Alias:
		return stateVersion >= 5
	default:
		return false
	}
}

// LookUpWithdrawn returns the members that query selects or, if there are none under the same head, its withdrawn endpoints.
// For a port or a tag, those are any of its service. For an alias, the leaf of nametrie.MakeUnavailabilityLeaf replaces them.
func (lookup LookupFunc) LookUpWithdrawn(query Query) (answer Answer, isWithdrawn bool, err error) {
	answer, err = lookup(query)
	if err != nil || len(answer.Endpoints) > 0 || !query.canBeWithdrawn(answer.Head.Seal.StateVersion) {
		return answer, false, err
	}
	answer, withdrawn, err := lookup.LookUpBoth(query, query.getWithdrawnQuery())
	if err != nil {
		return Answer{}, false, err
	}
	if len(answer.Endpoints) > 0 {
		return answer, false, nil
	}
	return withdrawn, len(withdrawn.Endpoints) > 0, nil
}

// LookUpName also finds an instance that is not a member of its service.
func (lookup LookupFunc) LookUpName(query Query) (Answer, error) {
	if query.Instance == "" {
		return lookup(query)
	}
	answer, _, err := lookup.LookUpWithdrawn(query)
	return answer, err
}

// minLocalSubsetSize is the number of local endpoints from which the subset of a large service needs no others.
const minLocalSubsetSize = 16

// isSplitByDatacenter reports whether the endpoints of q, if they are many, are also held by datacenter from some state version on.
func (q Query) isSplitByDatacenter() bool {
	return q.Instance == "" && q.Datacenter == "" && !q.Withdrawn && !q.Details
}

// HasLocalSections reports whether, under head, the endpoints of q are also held by datacenter.
func (q Query) HasLocalSections(head *schema.Head) bool {
	return q.isSplitByDatacenter() && (head.Seal.StateVersion > 3 || head.Seal.StateVersion > 1 && q.Port == "" && !q.isAlias())
}

// HasCountedFamilies reports whether, under head, DualStackQuery lists the service of q if q can have both address families.
func (q Query) HasCountedFamilies(head *schema.Head) bool {
	return q.isSplitByDatacenter() && head.Seal.StateVersion > 1 && !q.isAlias()
}

// FindLocalSubset returns the subset of a large service in datacenter, if that is all that LookUpNearby would return.
func (lookup LookupFunc) FindLocalSubset(query Query, datacenter string) (local Answer, suffices bool) {
	if datacenter == "" || !query.isSplitByDatacenter() {
		return Answer{}, false
	}
	query.Datacenter = datacenter
	local, err := lookup(query)
	return local, err == nil && len(local.Endpoints) >= minLocalSubsetSize
}

// LookUpNearby is LookUpName, except that the subset of a large service is an even one of its endpoints in
// datacenter, with remote ones if those are few. The caller must not modify the result.
func (lookup LookupFunc) LookUpNearby(query Query, datacenter string) (endpoints []schema.Endpoint, isComplete bool, err error) {
	answer, err := lookup.LookUpName(query)
	if err != nil {
		return nil, false, err
	}
	if answer.Complete || datacenter == "" || !query.HasLocalSections(answer.Head) {
		return answer.Endpoints, answer.Complete, nil
	}
	localQuery := query
	localQuery.Datacenter = datacenter
	answer, local, err := lookup.LookUpBoth(query, localQuery)
	switch {
	case err != nil:
		return nil, false, err
	case len(local.Endpoints) >= minLocalSubsetSize:
		return local.Endpoints, false, nil
	}
	remote := slices.DeleteFunc(slices.Clone(answer.Endpoints), func(endpoint schema.Endpoint) bool { return slices.Contains(local.Endpoints, endpoint) })
	return slices.Concat(local.Endpoints, remote), answer.Complete, nil
}
