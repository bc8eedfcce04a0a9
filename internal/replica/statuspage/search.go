package statuspage

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// Bounds on one search. The log has no index by name, so only its end is scanned.
const (
	maxQueryLength    = 300
	maxInstanceRows   = 100
	maxEntryRows      = 25
	maxScannedCount   = 4096
	maxScannedBytes   = 4 << 20
	entriesPerLogRead = 64
)

// A search is the model of search.html.
type search struct {
	*Snapshot
	Query  string
	Errors []string
	// IsAddress is set if the query is an IP address.
	IsAddress bool
	// Entry is set if the query is an index.
	Entry *entryView
	// Instances is a page of InstanceCount matches. The next page follows Next, unless that is zero.
	Instances     []instanceRow
	InstanceCount int64
	after, Next   schema.InstanceName
	// Entries holds the matches among the last ScannedCount entries, latest first.
	Entries      []*entryView
	ScannedCount int64
}

// An instanceRow is an instance with its endpoint, if it has one.
type instanceRow struct {
	schema.Endpoint
	Host             string
	Certificate      label
	CertificateIndex int64
}

// indexPattern matches a query for an index or a serial number, but no name such as "db".
var indexPattern = regexp.MustCompile(`(?i)^(#?-?[0-9][0-9,]*|(serial=|0x)[0-9a-f]+|[0-9a-f]{2}(:[0-9a-f]{2})+)$`)

// runSearch finds an index, an address or a name. An empty query lists the latest entries. The instances follow after, which is SERVICE/INSTANCE or empty.
func runSearch(snapshot *Snapshot, log Log, query, after string) *search {
	s := &search{Snapshot: snapshot}
	s.after.Service, s.after.Instance, _ = strings.Cut(after, "/")
	if len(query) > maxQueryLength {
		s.addError("The query has %d bytes, expected at most %d.", len(query), maxQueryLength)
		return s
	}
	s.Query = strings.TrimSpace(query)
	if selector, err := config.NormalizeAddressSelector(s.Query); err == nil {
		if s.findInstances(schema.InstanceName{Service: selector}); !indexPattern.MatchString(s.Query) { // Eight bytes of a serial number are an IPv6 address too.
			s.IsAddress = true
			s.scanLog(log, func(entry *entryView) bool { return entry.hasAddress(selector) })
			return s
		}
	}
	if indexPattern.MatchString(s.Query) {
		// A service name may consist of digits too.
		s.findInstances(schema.InstanceName{Service: s.Query})
		index, err := config.ParseIndex(strings.ReplaceAll(strings.TrimPrefix(s.Query, "#"), ",", ""))
		if err != nil {
			s.addError("The entry is not in the log, or the query does not identify it: %v.", err)
		} else {
			s.findEntry(log, index)
		}
		return s
	}
	if err := schema.CheckLookupName(snapshot.Chain.Genesis().Domain, strings.ToLower(s.Query)); err != nil {
		s.addError("%v.", err)
		return s
	}
	name := parseName(snapshot.Chain.Genesis().Domain, s.Query)
	if s.Query != "" {
		if err := (names.Query{Service: strings.TrimPrefix(name.Service, schema.AliasPrefix), Instance: name.Instance}).Validate(); err != nil {
			s.addError("%v. Enter a log index, a serial number, an IP address, or a name such as billing, billing/b1 or b1.billing.svc.", err)
			return s
		}
		s.findInstances(name)
	}
	s.scanLog(log, func(entry *entryView) bool { return entry.isAbout(name) || s.isAuthoredBy(entry, name) })
	return s
}

// parseName accepts SERVICE/INSTANCE, a SPIFFE ID, and what schema.SplitLookupName does.
func parseName(domain, query string) schema.InstanceName {
	query = strings.ToLower(query)
	if service, isID := pki.ParseSPIFFEID(domain, query); isID {
		return schema.InstanceName{Service: service}
	}
	if service, instance, found := strings.Cut(query, "/"); found {
		return schema.InstanceName{Service: service, Instance: instance}
	}
	return schema.SplitLookupName(domain, query)
}

func (s *search) addError(format string, arguments ...any) {
	s.Errors = append(s.Errors, fmt.Sprintf(format, arguments...))
}

func (s *search) findEntry(log Log, index int64) {
	switch size := s.View.LogSize(); {
	case index < 0 || index >= size:
		s.addError("Index %d is not in the log, whose committed size on this replica is %d.", index, size)
	case index < s.Stats.Log.FirstIndex:
		s.addError("Entry %d is pruned. The first stored entry is %d.", index, s.Stats.Log.FirstIndex)
	default:
		encoded, err := log.ReadEntries(index, index+1, 0)
		if err == nil {
			s.Entry, err = parseEntryView(index, encoded[0])
		}
		if err != nil {
			s.addError("Cannot read entry %d: %v.", index, err)
		}
	}
}

// A namePage keeps the first matches that follow after, in bounded memory.
type namePage struct {
	after     schema.InstanceName
	endpoints []schema.Endpoint
	// last is zero until the page is full. No later name is added then.
	last                   schema.InstanceName
	matchCount, laterCount int64
}

func isAfter(service, instance []byte, name schema.InstanceName) bool {
	return string(service) > name.Service || string(service) == name.Service && string(instance) > name.Instance
}

// addMatch returns the added endpoint, or nil if the match is on another page.
func (p *namePage) addMatch(service, instance []byte) *schema.Endpoint {
	if p.matchCount++; !isAfter(service, instance, p.after) {
		return nil
	}
	if len(p.endpoints) == 2*maxInstanceRows {
		p.trimEndpoints()
	}
	if p.laterCount++; p.last.Service != "" && isAfter(service, instance, p.last) {
		return nil
	}
	p.endpoints = append(p.endpoints, schema.Endpoint{InstanceName: schema.InstanceName{Service: string(service), Instance: string(instance)}})
	return &p.endpoints[len(p.endpoints)-1]
}

func (p *namePage) trimEndpoints() {
	slices.SortFunc(p.endpoints, func(a, b schema.Endpoint) int {
		return cmp.Or(strings.Compare(a.Service, b.Service), strings.Compare(a.Instance, b.Instance))
	})
	if p.laterCount > maxInstanceRows {
		p.endpoints, p.last = p.endpoints[:maxInstanceRows], p.endpoints[maxInstanceRows-1].InstanceName
	}
}

// findInstances lists one instance, or a page of those of a service, an alias, a member, a host or an address.
func (s *search) findInstances(name schema.InstanceName) {
	page := namePage{after: s.after}
	switch {
	case name.Instance != "":
		page.addMatch([]byte(name.Service), []byte(name.Instance))
	case strings.HasPrefix(name.Service, schema.AliasPrefix) || strings.HasSuffix(name.Service, schema.ReplicaSuffix): // Only the name trie has these.
		s.View.Names().Subtree(nametrie.ServicePrefix(name.Service)).VisitValues(func(value []byte) {
			leaf, _ := nametrie.ParseLeaf(string(value))
			if added := page.addMatch([]byte(leaf.Service), []byte(leaf.Instance)); added != nil {
				*added = leaf.Endpoint
			}
		})
	default:
		s.View.VisitInstanceNames(name.Service, func(service, instance []byte) { page.addMatch(service, instance) })
	}
	page.trimEndpoints()
	s.InstanceCount, s.Next = page.matchCount, page.last
	for _, endpoint := range page.endpoints {
		row, match := instanceRow{Endpoint: endpoint}, endpoint.InstanceName
		if status, found := s.View.FindInstance(match); found {
			row = instanceRow{Endpoint: s.View.GetEndpoint(match), Host: status.Host, CertificateIndex: status.CertificateIndex}
			row.Certificate = describeExpiry(status.CertificateExpiry.Time(), s.WallTime)
		}
		if row.Host != "" || row.Address != "" {
			s.Instances = append(s.Instances, row)
		}
	}
}

// isAuthoredBy reports whether the host, operator or member with name has signed the entry's request.
func (s *search) isAuthoredBy(entry *entryView, name schema.InstanceName) bool {
	request := schema.RequestOf(entry.entry)
	return request != nil && name.Instance == "" && s.View.GetKeyOwner(request.Author) == strings.TrimSuffix(name.Service, schema.ReplicaSuffix)
}

// hasAddress reports whether the entry registers or certifies an address that selector, of schema.MatchesAddress, matches.
func (v *entryView) hasAddress(selector string) bool {
	if request := schema.RequestOf(v.entry); request != nil {
		switch operation := request.Operation.(type) {
		case *schema.Issue:
			return schema.MatchesAddress(selector, operation.Address) ||
				slices.ContainsFunc(operation.ExtraNames, func(name string) bool { return net.JoinHostPort(name, "") == selector })
		case *schema.Register:
			return schema.MatchesAddress(selector, operation.Address)
		}
	}
	return false
}

// scanLog reads backwards from the committed head, for the entries that isMatch selects.
func (s *search) scanLog(log Log, isMatch func(*entryView) bool) {
	end, scannedBytes := s.View.LogSize(), 0
	for first := max(s.Stats.Log.FirstIndex, end-maxScannedCount); end > first && scannedBytes < maxScannedBytes; {
		start := max(first, end-entriesPerLogRead)
		entries, err := log.ReadEntries(start, end, entriesPerLogRead*schema.MaxEntryLength)
		if err != nil {
			s.addError("Cannot read the entries from %d to %d: %v.", start, end-1, err)
			return
		}
		for offset, encoded := range slices.Backward(entries) {
			s.ScannedCount++
			scannedBytes += len(encoded)
			if schema.IsSeal(encoded) {
				continue
			}
			if entry, err := parseEntryView(start+int64(offset), encoded); err == nil && isMatch(entry) {
				s.Entries = append(s.Entries, entry)
				if len(s.Entries) == maxEntryRows {
					return
				}
			}
		}
		end = start
	}
}
