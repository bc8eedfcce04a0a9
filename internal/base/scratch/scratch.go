// Package scratch reuses the temporary slices of a computation, which would otherwise be garbage.
package scratch

import (
	"slices"
	"sync"
)

// A Pool holds slices of T. The zero value is empty, and it is safe for concurrent use.
type Pool[T any] struct{ pool sync.Pool }

// A Slice is borrowed from a Pool until Release.
type Slice[T any] struct {
	Elements []T
	pool     *Pool[T]
}

// Borrow returns length elements with the values that an earlier user has left.
func (p *Pool[T]) Borrow(length int) *Slice[T] {
	borrowed, isReused := p.pool.Get().(*Slice[T])
	if !isReused {
		borrowed = &Slice[T]{pool: p}
	}
	borrowed.Elements = slices.Grow(borrowed.Elements[:0], length)[:length]
	return borrowed
}

// Release returns s to its Pool. The caller must not use the elements afterwards.
func (s *Slice[T]) Release() { s.pool.pool.Put(s) }

// Erase is Release for elements that hold secrets or pointers.
func (s *Slice[T]) Erase() {
	clear(s.Elements)
	s.Release()
}
