package registry

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

var hostKey = schema.PublicKey{1}

// buildRecords returns a state in which the process "p<index>" has counts[index] registrations.
func buildRecords(counts ...int) trie.Trie {
	editor := trie.Trie{}.Edit()
	for position, count := range counts {
		index, process := uint32(position), fmt.Sprint("p", position)
		editor.Set(MakeProcessKey(hostKey, process), wire.Marshal(&Reference{index}))
		editor.Set(MakeIncarnationKey(index), wire.Marshal(&Incarnation{Index: index, Process: process}))
		for number := range count {
			name := schema.InstanceName{Service: process, Instance: fmt.Sprint(number)}
			editor.Set(MakeRegistrationKey(index, sha256.Sum256([]byte(name.String()))), wire.Marshal(&Registration{Name: name}))
		}
	}
	return editor.Commit()
}

func provePage(t testing.TB, records trie.Trie, process string, first schema.Hash) []byte {
	encoded, err := ProvePage(records, hostKey, process, first, true)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestPagesListExactlyTheRegistrationsOfOneProcess(t *testing.T) {
	counts := []int{0, 1, PageSize, 2*PageSize + 1}
	records := buildRecords(counts...)
	for index, count := range append(counts, 0) {
		process, names := fmt.Sprint("p", index), map[schema.InstanceName]bool{}
		for first := new(schema.Hash); first != nil; {
			page, err := CheckPage(records.Root(), hostKey, process, *first, provePage(t, records, process, *first))
			if err != nil || (page.Incarnation == nil) != (index == len(counts)) {
				t.Fatalf("page of %s is %+v with error %v", process, page, err)
			}
			for _, registration := range page.Registrations {
				if registration.Name.Service != process || names[registration.Name] {
					t.Fatalf("process %s lists %s, which is another's or a repeat", process, registration.Name)
				}
				names[registration.Name] = true
			}
			first = page.Next
		}
		if len(names) != count {
			t.Errorf("process %s lists %d registrations, expected %d", process, len(names), count)
		}
	}
}

func TestPagesOfLongRegistrationsAreShort(t *testing.T) {
	editor := buildRecords(0).Edit()
	options := new(schema.EndpointOptions)
	options.Labels.Metadata = map[string]string{"key": strings.Repeat("v", 500)}
	for number := range PageSize {
		name := schema.InstanceName{Service: "p0", Instance: fmt.Sprint(number)}
		editor.Set(MakeRegistrationKey(0, sha256.Sum256([]byte(name.String()))), wire.Marshal(&Registration{Name: name, Address: "10.0.0.1:443", Options: options}))
	}
	records, count := editor.Commit(), 0
	for first := new(schema.Hash); first != nil; {
		encoded := provePage(t, records, "p0", *first)
		page, err := CheckPage(records.Root(), hostKey, "p0", *first, encoded)
		if err != nil || len(encoded) > pageLength*5/4 {
			t.Fatalf("page has %d bytes and the error %v", len(encoded), err)
		}
		first, count = page.Next, count+len(page.Registrations)
	}
	if count != PageSize {
		t.Errorf("pages have %d registrations, expected %d", count, PageSize)
	}
}

func TestProvenButWrongPageIsRejected(t *testing.T) {
	records := buildRecords(5, 5)
	for name, proof := range map[string]pageProof{
		"another process's index":   {index: 1, last: makeLastRegistrationKey(1)},
		"no incarnation":            {},
		"a short page":              {last: MakeRegistrationKey(0, trie.Key{5: 0x80})},
		"the next process included": {last: makeLastRegistrationKey(1)},
	} {
		var err error
		proof.nodes, err = records.AppendProof(nil, proof.makeSelection(MakeProcessKey(hostKey, "p0"), schema.Hash{}), maxProofLength)
		if err != nil {
			t.Fatal(err)
		}
		if page, err := CheckPage(records.Root(), hostKey, "p0", schema.Hash{}, wire.Marshal(&proof)); err == nil {
			t.Errorf("%s gives the page %+v, expected an error", name, page)
		}
	}
}

func FuzzCheckPage(f *testing.F) {
	records := buildRecords(3, 3)
	genuine := provePage(f, records, "p0", schema.Hash{})
	expected, _ := CheckPage(records.Root(), hostKey, "p0", schema.Hash{}, genuine)
	for position := range genuine {
		flipped := bytes.Clone(genuine)
		flipped[position] ^= 1 << (position % 8)
		f.Add(flipped)
	}
	f.Add(provePage(f, records, "absent", schema.Hash{}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page, err := CheckPage(records.Root(), hostKey, "p0", schema.Hash{}, encoded); err == nil && !reflect.DeepEqual(page, expected) {
			t.Fatalf("page is %+v, expected %+v", page, expected)
		}
	})
}
