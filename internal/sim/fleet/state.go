package fleet

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// SavedMeter is the flash memory of one meter, private key included.
type SavedMeter struct {
	ID      string
	KeySeed [keys.Size]byte
	Storage []byte
}

// SaveMeters returns the meters of a neighborhood. Call it after Close.
func (f *Fleet) SaveMeters(number int) ([]SavedMeter, error) {
	var saved []SavedMeter
	for _, m := range f.neighborhoods[uint32(number)].meters {
		storage, err := m.storage.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("meter %s: %w", m.id, err)
		}
		saved = append(saved, SavedMeter{m.id, m.keySeed, storage})
	}
	return saved, nil
}

// RestoreMeters is AddMeters for meters that SaveMeters returned.
func (f *Fleet) RestoreMeters(number int, saved []SavedMeter) error {
	for _, savedMeter := range saved {
		m := f.addMeter(f.neighborhoods[uint32(number)], savedMeter.ID)
		m.keySeed = savedMeter.KeySeed
		if err := m.storage.UnmarshalBinary(savedMeter.Storage); err != nil {
			return fmt.Errorf("meter %s: %w", m.id, err)
		}
	}
	return nil
}
