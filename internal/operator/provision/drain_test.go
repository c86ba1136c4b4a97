package provision

import (
	"testing"

	"fogsum.example/fogsum/internal/platform/pki"
)

func TestDrainOfARetiredNodeCanBeRepeated(t *testing.T) {
	d := createDirectory(t, 3)
	for attempt := range uint32(2) {
		recorded, err := d.RecordDrain(0, map[uint32][]uint32{1: {0, 1 + attempt}})
		requireSuccess(t, err)
		if replicas := recorded[1]; len(replicas) != 2 || replicas[1] != 1+attempt {
			t.Errorf("attempt %d recorded %v", attempt, recorded)
		}
		requireSuccess(t, d.RetireIdentity(pki.Identity{Role: pki.RoleFog}))
	}
}
