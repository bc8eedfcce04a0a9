package delta

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/state/trie"
)

var errUnorderedChanges = errors.New("changes of a step are not in ascending key order")

// A changeCursor reads the deleted keys or the values of one Changes, without retaining them.
type changeCursor struct {
	remaining Changes
	// maxKey, unless nil, is the highest key whose change applies.
	maxKey *trie.Key
	// priority is higher for a cursor whose change supersedes that of another.
	priority int

	// key and value are those of the current change, if hasKey is set. value is nil for a deletion.
	key           trie.Key
	hasKey        bool
	value, buffer []byte
	// err is set if the changes are malformed.
	err error
}

// makeCursors returns the cursors of c in the order in which they apply.
func makeCursors(c *Changes, maxKey *trie.Key) []*changeCursor {
	return []*changeCursor{
		{remaining: Changes{Deleted: c.Deleted}, maxKey: maxKey},
		{remaining: Changes{Values: c.Values, SetCount: c.SetCount}, maxKey: maxKey},
	}
}

// readNext moves to the next change, and reports whether there is one that applies.
func (c *changeCursor) readNext() bool {
	previous := c.key
	switch remaining := &c.remaining; {
	case len(remaining.Deleted) > 0:
		c.key, remaining.Deleted = remaining.Deleted[0], remaining.Deleted[1:]
	case remaining.SetCount > 0:
		if c.buffer == nil {
			c.buffer = []byte{} // An empty value is no deletion.
		}
		c.buffer, c.key, remaining.Values, c.err = nameCodec.AppendUnpacked(c.buffer[:0], remaining.Values, c.value)
		c.value, c.buffer = c.buffer, c.value
		remaining.SetCount--
	case len(remaining.Values) > 0:
		c.err = fmt.Errorf("changes have %d trailing bytes", len(remaining.Values))
	default:
		return false
	}
	if c.err == nil && c.hasKey && bytes.Compare(c.key[:], previous[:]) <= 0 {
		c.err = errUnorderedChanges
	}
	c.hasKey = true
	return c.err == nil && (c.maxKey == nil || bytes.Compare(c.key[:], c.maxKey[:]) <= 0)
}

// A cursorHeap has the lowest key on top, and the highest priority among equal keys.
type cursorHeap []*changeCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(x any)   { *h = append(*h, x.(*changeCursor)) }

func (h cursorHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key[:], h[j].key[:]), h[j].priority-h[i].priority) < 0
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// visitNetChanges merges steps and page. In ascending order, it visits each key whose last change makes it differ from m.
// Value is nil for a deletion, and valid only during the call. Its memory does not grow with the number of changes.
func (m *Mirror) visitNetChanges(steps []*Changes, page *Page, visit func(key trie.Key, value []byte)) error {
	var cursors []*changeCursor
	maxKey := m.getMaxKey()
	for _, changes := range steps {
		cursors = append(cursors, makeCursors(changes, maxKey)...)
	}
	cursors = append(cursors, makeCursors(&page.Leaves, nil)...)
	var pending cursorHeap
	for index, cursor := range cursors {
		cursor.priority = index
		if cursor.readNext() {
			heap.Push(&pending, cursor)
		} else if cursor.err != nil {
			return cursor.err
		}
	}
	var previous trie.Key
	var held []byte
	for index, valueLength := 0, 0; len(pending) > 0; index++ {
		cursor := pending[0]
		if valueLength += len(cursor.value); valueLength > maxValueLength {
			return ErrTooLarge
		}
		if index == 0 || cursor.key != previous {
			var isHeld bool
			held, isHeld = m.Trie.AppendValue(held[:0], cursor.key)
			if isHeld != (cursor.value != nil) || !bytes.Equal(held, cursor.value) {
				visit(cursor.key, cursor.value)
			}
		}
		previous = cursor.key
		switch {
		case cursor.readNext():
			heap.Fix(&pending, 0)
		case cursor.err != nil:
			return cursor.err
		default:
			heap.Pop(&pending)
		}
	}
	return nil
}
