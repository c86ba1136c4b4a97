package ledger

// Invariant: a meter's capabilities are advice to the fog nodes and the operator. They affect no roster, frozen
// set or outcome.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// meterKeyPrefix identifies a meter within a neighborhood. Unlike a slot, it outlives an epoch.
type meterKeyPrefix [8]byte

func (u *update) storeCapabilities(group *Group, request *rpc.StoreCapabilities) (*rpc.Result, error) {
	if request.GetCapabilities() > math.MaxUint16 {
		return Failf(rpc.Code_CODE_INVALID, "capabilities is %#x, expected 16 bits", request.Capabilities), nil
	}
	for _, summary := range slices.Backward(group.Rosters) {
		if slot, err := u.findMeter(summary, request.GetMeterKey()); err != nil {
			return nil, err
		} else if slot >= 0 {
			key := append(makeKey(prefixCapabilities, group.Number), request.MeterKey[:len(meterKeyPrefix{})]...)
			u.setValue(key, binary.BigEndian.AppendUint16(nil, uint16(request.Capabilities)))
			return &rpc.Result{}, nil
		}
	}
	return Failf(rpc.Code_CODE_NOT_FOUND, "meter %x is in no roster", request.GetMeterKey()), nil
}

// MeterCapabilities holds what the meters of one neighborhood have stated last.
type MeterCapabilities map[meterKeyPrefix]wire.Capabilities

// Get returns the capabilities of the meter with key, which are zero if it has stated none.
func (m MeterCapabilities) Get(key keys.Public) wire.Capabilities { return m[meterKeyPrefix(key[:])] }

// ReadCapabilities returns those of the present and former meters of neighborhood.
func ReadCapabilities(reader keyvalue.Reader, neighborhood uint32) (MeterCapabilities, error) {
	capabilities, lower := MeterCapabilities{}, makeKey(prefixCapabilities, neighborhood)
	upper := slices.Concat(lower, bytes.Repeat([]byte{math.MaxUint8}, len(meterKeyPrefix{})+1))
	return capabilities, scanRange(reader, lower, upper, func(key, value []byte) error {
		if len(key) != len(lower)+len(meterKeyPrefix{}) || len(value) != 2 {
			return errors.New("capabilities are malformed")
		}
		capabilities[meterKeyPrefix(key[len(lower):])] = wire.Capabilities(binary.BigEndian.Uint16(value))
		return nil
	})
}
