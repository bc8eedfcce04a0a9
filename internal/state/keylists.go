package state

import (
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
)

// A keyList is a set of instance keys in a keyStore, as the list of its additions and removals, latest first. So a
// change reads no element, and writes one beside that of the last change to any list. The zero keyList is empty.
type keyList struct {
	// head is the number of the first element, or 0.
	head uint32
	// keyCount is the size of the set, and removalCount the number of its removals in the list.
	keyCount, removalCount int32
}

type keyElement struct {
	isRemoval bool
	// suffix is the key without its kind.
	suffix keySuffix
	next   uint32
}

type keySuffix [len(trie.Key{}) - 1]byte

// A keyStore holds the elements of many keyLists without a pointer to any.
type keyStore struct {
	elements blockArray[keyElement]
	// free is the head of the list of unused elements.
	free uint32
}

func (s *keyStore) getElement(number uint32) *keyElement { return s.elements.at(int(number) - 1) }

// update adds to list a key that it lacks, or removes one that it has.
func (s *keyStore) update(list *keyList, key *trie.Key, isRemoval bool) {
	number := s.free
	if number == 0 {
		number = uint32(s.elements.grow()) + 1
	}
	element := s.getElement(number)
	s.free = element.next
	*element, list.head = keyElement{isRemoval, keySuffix(key[1:]), list.head}, number
	if !isRemoval {
		list.keyCount++
		return
	}
	list.keyCount--
	if list.removalCount++; list.removalCount > list.keyCount/4 {
		s.compact(list)
	}
}

// compact frees each removal and the addition that it undoes.
func (s *keyStore) compact(list *keyList) {
	removed := map[keySuffix]bool{}
	for link := &list.head; *link != 0 && (list.removalCount > 0 || len(removed) > 0); {
		switch element := s.getElement(*link); {
		case element.isRemoval:
			removed[element.suffix] = true
			list.removalCount--
			*link, element.next, s.free = element.next, s.free, *link
		case removed[element.suffix]:
			delete(removed, element.suffix)
			*link, element.next, s.free = element.next, s.free, *link
		default:
			link = &element.next
		}
	}
}

// listKeys returns the set in order.
func (s *keyStore) listKeys(list keyList) (keys []trie.Key) {
	removed := map[keySuffix]bool{}
	for number := list.head; number != 0; {
		element := s.getElement(number)
		if number = element.next; element.isRemoval {
			removed[element.suffix] = true
		} else if !removed[element.suffix] {
			keys = append(keys, trie.Key{byte(kindInstance)})
			copy(keys[len(keys)-1][1:], element.suffix[:])
		}
	}
	slices.SortFunc(keys, compareKeys)
	return keys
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
