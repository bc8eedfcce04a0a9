package trie

import "iter"

// An Update sets Key to Value, or deletes it if Value is nil.
type Update struct {
	Key   Key
	Value []byte
}

// Apply returns t with the updates, whose keys must be distinct. It does not modify them.
func (t Trie) Apply(updates []Update) Trie {
	editor := t.Edit()
	for _, update := range updates {
		if update.Value == nil {
			editor.Delete(update.Key)
		} else {
			editor.Set(update.Key, update.Value)
		}
	}
	return editor.Commit()
}

// Count returns the number of keys in prefix.
func (t Trie) Count(prefix Prefix) int { return t.Subtree(prefix).Len() }

// Scan yields the keys in prefix and their values in key order.
func (t Trie) Scan(prefix Prefix) iter.Seq2[Key, []byte] { return t.Subtree(prefix).All() }

// ScanFrom is Scan without the keys below start.
func (t Trie) ScanFrom(prefix Prefix, start Key) iter.Seq2[Key, []byte] {
	return t.Subtree(prefix).From(start)
}

// PrefetchValues loads into the processor's cache what Get of each key will read.
func (t Trie) PrefetchValues(keys []Key) { t.root.prefetch(keys, false) }
