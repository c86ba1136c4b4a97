package admin

import (
	"context"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// FetchEpochKeys returns the key that each remaining member of neighborhoods has
// uploaded for its next epoch, by long-term key.
func (c *Client) FetchEpochKeys(
	ctx context.Context, neighborhoods []uint32,
) (epochKeys map[keys.Public]identity.EpochKey, err error) {
	err = c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		epochKeys = map[keys.Public]identity.EpochKey{}
		stream, err := node.ListEpochKeys(ctx, &rpc.ListEpochKeysRequest{Neighborhoods: neighborhoods})
		if err != nil {
			return err
		}
		return receiveAll(stream, func(response *rpc.ListEpochKeysResponse) (err error) {
			for _, key := range response.Keys {
				if len(key.MeterKey) != keys.Size {
					return fmt.Errorf("meter_key has %d bytes, expected %d", len(key.MeterKey), keys.Size)
				}
				if epochKeys[keys.Public(key.MeterKey)], err = identity.ParseEpochKey(key.SignedKey); err != nil {
					return err
				}
			}
			return nil
		})
	})
	return epochKeys, err
}
