package service_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestConfigHasTheLastValidAddressBackup(t *testing.T) {
	c := newServingCenter(40)
	last := &rpc.AddressBackup{Epoch: 1, Addresses: [][]byte{{2}}}
	for _, backup := range []*rpc.AddressBackup{{Epoch: 1, Addresses: [][]byte{{1}}}, last} {
		centertest.RequireOK(c.RunOperation(0, 0, backup))
	}
	for _, backup := range []*rpc.AddressBackup{
		{Epoch: 2}, {Epoch: 1, FirstSlot: 1}, {Epoch: 1, FirstSlot: rpc.AddressBackupLength},
	} {
		if c.RunOperation(0, 0, backup).Code == rpc.Code_CODE_OK {
			t.Errorf("the backup %v was stored", backup)
		}
	}
	backups := c.RunOperation(1, 0, &rpc.GetConfig{}).Config.AddressBackups
	if len(backups) != 1 || !proto.Equal(backups[0], last) {
		t.Errorf("the backups are %v, expected only %v", backups, last)
	}
}
