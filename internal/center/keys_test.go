package center

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

func TestEmptyNodeCopiesSecretsAndIsReadyOnlyWithKeys(t *testing.T) {
	c := newPublishingCluster(t)
	c.setClock(101, 0)
	readSecrets := func(node int) []byte {
		c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool { return s.Ready && s.UnpreparedEpochCount == 0 })
		return schemetest.Must(os.ReadFile(filepath.Join(c.configs[node].DataDirectory, "secret-cache", "0-1")))
	}
	peerFiles := [][]byte{readSecrets(0), readSecrets(1)}
	c.stops[2]()
	schemetest.Must(0, os.RemoveAll(c.configs[2].DataDirectory))
	isComputing, mayFinish := make(chan struct{}), make(chan struct{})
	announce, finish := sync.OnceFunc(func() { close(isComputing) }), sync.OnceFunc(func() { close(mayFinish) })
	defer finish()
	c.newEpoch = func(params scheme.Params) (scheme.Epoch, error) {
		announce()
		<-mayFinish
		return schemes.NewEpoch(params)
	}
	c.startNodes(2)
	<-isComputing
	if schemetest.Must(c.admins[2].GetStatus(t.Context(), &rpc.GetStatusRequest{}, grpc.WaitForReady(true))).Ready {
		t.Error("the node is ready before it has the keys")
	}
	finish()
	// Each write has a new nonce, so only a copy is equal.
	if file := readSecrets(2); !bytes.Equal(file, peerFiles[0]) && !bytes.Equal(file, peerFiles[1]) {
		t.Error("the node computed the secrets, expected a copy of a peer's file")
	}
}

func TestOnlyCenterNodesReadSecrets(t *testing.T) {
	c := newPublishingCluster(t)
	request := &rpc.ReadSecretsRequest{Files: []*rpc.SecretFile{{Epoch: 1}}}
	for _, role := range []pki.Role{pki.RoleFog, pki.RoleOperator} {
		client := rpcgrpc.NewClockClient(c.dialNode(0, pki.Identity{Role: role}))
		_, err := schemetest.Must(client.ReadSecrets(t.Context(), request)).Recv()
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("role %v got the error %v, expected PermissionDenied", role, err)
		}
	}
}

func TestNodeWithoutKeysServesOnlyIfNoPeerHasThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newKeyPreparer(nil, nil)
		p.recordPeer(1, nil, false)
		if p.recordPeer(2, nil, true); !errors.Is(p.admitFogNode(), errNoKeys) {
			t.Error("a fog node was admitted although a peer has keys")
		}
		if time.Sleep(maxPeerAge); p.admitFogNode() != nil {
			t.Error("a fog node was refused although the peer with keys is silent")
		}
		if p.recordPeer(1, nil, true); p.admitFogNode() != nil {
			t.Error("a fog node was refused by a node that had begun to serve")
		}
	})
}
