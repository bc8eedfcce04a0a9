package state

import (
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
)

// A keyList maps instance keys to statuses in a keyStore, as the list of its changes, latest first. So a
// change reads no element, and writes one beside that of the last change to any list. The zero keyList is empty.
type keyList struct {
	// head is the number of the first element, or 0.
	head uint32
	// keyCount is the size of the map, and staleCount the number of further elements in the list.
	keyCount, staleCount int32
}

// statusAbsent is the status of a key that a list lacks.
const statusAbsent = statusCount

// A keyElement whose flags have replacementFlag hides the next one with its key.
const replacementFlag = 1 << 7

type keyElement struct {
	// flags has the status in its other bits.
	flags uint8
	// suffix is the key without its kind.
	suffix keySuffix
	next   uint32
}

func (e *keyElement) getStatus() endpointStatus { return endpointStatus(e.flags &^ replacementFlag) }

// isCurrent must be called for the elements of a list in their order. Hidden has the keys whose next element is replaced.
func (e *keyElement) isCurrent(hidden map[keySuffix]bool) bool {
	isHidden := hidden[e.suffix]
	if e.flags&replacementFlag != 0 {
		hidden[e.suffix] = true
	} else if isHidden {
		delete(hidden, e.suffix)
	}
	return !isHidden && e.getStatus() != statusAbsent
}

type keySuffix [len(trie.Key{}) - 1]byte

// A keyStore holds the elements of many keyLists without a pointer to any.
type keyStore struct {
	elements blockArray[keyElement]
	// free is the head of the list of unused elements.
	free uint32
}

func (s *keyStore) getElement(number uint32) *keyElement { return s.elements.at(int(number) - 1) }

// update changes the status of key in list from previous to next, which differ.
func (s *keyStore) update(list *keyList, key *trie.Key, previous, next endpointStatus) {
	number := s.free
	if number == 0 {
		number = uint32(s.elements.grow()) + 1
	}
	element := s.getElement(number)
	s.free = element.next
	*element, list.head = keyElement{uint8(next), keySuffix(key[1:]), list.head}, number
	if previous == statusAbsent {
		list.keyCount++
		return
	}
	element.flags |= replacementFlag
	list.staleCount++
	if next == statusAbsent {
		list.keyCount--
		list.staleCount++
	}
	if list.staleCount > list.keyCount/2 {
		s.compact(list)
	}
}

// compact frees the stale elements.
func (s *keyStore) compact(list *keyList) {
	hidden := map[keySuffix]bool{}
	for link := &list.head; list.staleCount > 0; {
		if element := s.getElement(*link); element.isCurrent(hidden) {
			element.flags &^= replacementFlag
			link = &element.next
		} else {
			list.staleCount--
			*link, element.next, s.free = element.next, s.free, *link
		}
	}
}

// listByStatus returns the keys of each status in order.
func (s *keyStore) listByStatus(list keyList) (keys [statusCount][]trie.Key) {
	hidden := map[keySuffix]bool{}
	for number := list.head; number != 0; {
		element := s.getElement(number)
		if number = element.next; element.isCurrent(hidden) {
			key := trie.Key{byte(kindInstance)}
			copy(key[1:], element.suffix[:])
			keys[element.getStatus()] = append(keys[element.getStatus()], key)
		}
	}
	for _, group := range keys {
		slices.SortFunc(group, compareKeys)
	}
	return keys
}

// listKeys returns the keys in the order of status and key.
func (s *keyStore) listKeys(list keyList) []trie.Key {
	keys := s.listByStatus(list)
	return slices.Concat(keys[:]...)
}

// A blockArray is an array that grows and shrinks without copying, and has at most two unused blocks.
type blockArray[T any] struct {
	blocks []*[blockLength]T
	length int
}

const blockLength = 1024

func (a *blockArray[T]) at(index int) *T {
	return &a.blocks[uint(index)/blockLength][uint(index)%blockLength]
}

// grow appends a zero element and returns its index.
func (a *blockArray[T]) grow() int {
	if a.length == len(a.blocks)*blockLength {
		a.blocks = append(a.blocks, new([blockLength]T))
	}
	a.length++
	return a.length - 1
}

// removeLast returns the element that it removes.
func (a *blockArray[T]) removeLast() (last T) {
	a.length--
	last, *a.at(a.length) = *a.at(a.length), last
	if count := len(a.blocks); a.length <= (count-2)*blockLength {
		a.blocks = slices.Delete(a.blocks, count-1, count)
	}
	return last
}

func (a *blockArray[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := 0; index < a.length && yield(a.at(index)); index++ {
		}
	}
}
