package meterinput

import (
	"sync"

	"fogsum.example/fogsum/meter"
)

// lockedStorage is a Storage that the meter and its source can share.
type lockedStorage struct {
	mutex   sync.Mutex
	storage meter.Storage
}

func (s *lockedStorage) Get(key uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storage.Get(key)
}

func (s *lockedStorage) List(first, last uint64) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storage.List(first, last)
}

func (s *lockedStorage) Commit(changes ...meter.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storage.Commit(changes...)
}
