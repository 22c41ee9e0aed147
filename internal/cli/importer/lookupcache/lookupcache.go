// Package lookupcache retains the results of recent lookups, including their errors.
package lookupcache

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

const maxKeyCount = 4096

// Cache is safe for concurrent use.
type Cache[T any] struct {
	results *lru.Cache[string, func() (T, error)]
}

// New returns an empty cache.
func New[T any]() Cache[T] {
	results, _ := lru.New[string, func() (T, error)](maxKeyCount) // The size is positive.
	return Cache[T]{results}
}

// GetOrLoad calls load once for concurrent requests of one key.
func (c Cache[T]) GetOrLoad(key string, load func() (T, error)) (T, error) {
	get, found := c.results.Get(key)
	if !found {
		get = sync.OnceValues(load)
		if other, found, _ := c.results.PeekOrAdd(key, get); found {
			get = other
		}
	}
	return get()
}

// Remove makes the next request of key load it again.
func (c Cache[T]) Remove(key string) { c.results.Remove(key) }
