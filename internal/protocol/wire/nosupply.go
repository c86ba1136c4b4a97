package wire

import (
	"encoding/binary"
	"fmt"
	"math"
)

const noSupplySize = intervalSize + 2

// NoSupply is a meter's statement that it has no reading of Count intervals from First on, after a loss of supply.
// It is advisory: a fog node can forge or replay it, and a wrong clock can shift it, so no outcome may depend on it.
type NoSupply struct {
	First uint32
	Count uint16
}

// GetEnd returns the interval of the reading that follows the range.
func (s NoSupply) GetEnd() uint32 { return s.First + uint32(s.Count) }

func (s NoSupply) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(dst, s.First), s.Count)
}

// parseNoSupply decodes the rest of an answer with flags, which must have no other field and no report.
func parseNoSupply(a *Answer, flags byte, rest []byte) error {
	if flags != flagNoSupply || len(rest) != noSupplySize || a.Sequence != 0 {
		return fmt.Errorf("answer with no_supply has sequence %d, flags %#x and %d bytes of fields, "+
			"expected 0, %#x and %d", a.Sequence, flags, len(rest), flagNoSupply, noSupplySize)
	}
	s := NoSupply{First: binary.BigEndian.Uint32(rest), Count: binary.BigEndian.Uint16(rest[intervalSize:])}
	if s.Count == 0 || s.First > math.MaxUint32-uint32(s.Count) || s.GetEnd() != a.Interval {
		return fmt.Errorf("no_supply has %d intervals from %d, expected some that end before %d",
			s.Count, s.First, a.Interval)
	}
	a.NoSupply = s
	return nil
}
