// Package ring keeps the latest values of a sequence.
package ring

// Buffer allocates its memory as it fills. It is not safe for concurrent use.
type Buffer[T any] struct {
	values              []T
	capacity, nextIndex int
}

// New returns an empty Buffer for at least one value.
func New[T any](capacity int) *Buffer[T] { return &Buffer[T]{capacity: capacity} }

// Add returns the oldest value if value has replaced it.
func (b *Buffer[T]) Add(value T) (discarded T, wasFull bool) {
	if len(b.values) < b.capacity {
		b.values = append(b.values, value)
		return discarded, false
	}
	discarded, b.values[b.nextIndex] = b.values[b.nextIndex], value
	b.nextIndex = (b.nextIndex + 1) % b.capacity
	return discarded, true
}

// Values returns the values in no particular order. They are valid until the next Add.
func (b *Buffer[T]) Values() []T { return b.values }
