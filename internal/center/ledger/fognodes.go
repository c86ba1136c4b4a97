package ledger

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// ParseEndpoint returns the route entry of a fog node.
func ParseEndpoint(definition *rpc.FogNode) (roster.Endpoint, error) {
	address, err := netip.ParseAddrPort(definition.MeterAddress)
	if err != nil || address.Port() == 0 || address.Addr().IsUnspecified() || address.Addr().Zone() != "" {
		return roster.Endpoint{}, fmt.Errorf(
			"meter_address is %q, expected an IP address and port such as 192.0.2.1:4059", definition.MeterAddress)
	}
	if len(definition.Key) != keys.Size {
		return roster.Endpoint{}, fmt.Errorf("key has %d bytes, expected %d", len(definition.Key), keys.Size)
	}
	endpoint := roster.Endpoint{Node: definition.Node, Address: address, Key: keys.Public(definition.Key)}
	return endpoint, endpoint.Key.Validate()
}

// hostPortPattern is the syntax of net.SplitHostPort. The ledger imports no package that opens sockets.
var hostPortPattern = regexp.MustCompile(`^(\[[^\[\]]*\]|[^:\[\]]*):[^:\[\]]*$`)

func validateFogNode(definition *rpc.FogNode) error {
	if err := validateOptionalName(definition.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if err := validateOptionalName(definition.FailureDomain); err != nil {
		return fmt.Errorf("failure_domain: %w", err)
	}
	if !hostPortPattern.MatchString(definition.RpcAddress) {
		return fmt.Errorf("rpc_address is %.100q, expected HOST:PORT", definition.RpcAddress)
	}
	_, err := ParseEndpoint(definition)
	return err
}

func (u *update) putFogNode(definition *rpc.FogNode) error {
	if err := validateFogNode(definition); err != nil {
		return Rejectf("fog node %d: %v", definition.Node, err)
	}
	record := proto.CloneOf(u.GetFogNode(definition.Node))
	if record == nil {
		u.storeFogNode(&ledgerpb.FogNode{Definition: definition, AssignmentVersion: u.issueNodeCounter()})
		return nil
	}
	previous := record.Definition
	record.Definition = definition
	u.storeFogNode(record)

	isRouteChanged := previous.MeterAddress != definition.MeterAddress || !bytes.Equal(previous.Key, definition.Key)
	for _, group := range u.ListAssignedGroups(definition.Node) {
		switch {
		case isRouteChanged:
			group = group.clone()
			group.RouteVersion++
			group.ConfigVersion++
			u.storeGroup(group)
		case previous.RpcAddress != definition.RpcAddress:
			u.raiseAssignmentVersions(group.listAssignedNodes())
		}
	}
	return nil
}

// registerFogNode issues a new incarnation, unless registration is a copy of the last.
func (u *update) registerFogNode(registration *ledgerpb.Exchange) {
	previous := u.GetFogNode(registration.Node)
	if registration.RegistrationNonce != 0 && registration.RegistrationNonce == previous.RegistrationNonce {
		return
	}
	record := proto.CloneOf(previous)
	record.Incarnation, record.RegisteredUnixMs = u.issueNodeCounter(), u.now.UnixMilli()
	record.RegistrationNonce = registration.RegistrationNonce
	record.Version = registration.Version
	u.storeFogNode(record)
}

func (u *update) removeFogNode(node uint32) error {
	if groups := u.ListAssignedGroups(node); len(groups) > 0 {
		return Rejectf("removed_fog_nodes: node %d still serves %d neighborhoods, such as %q",
			node, len(groups), groups[0].Id)
	}
	if meshes := u.ListAssignedMeshes(node); len(meshes) > 0 {
		return Rejectf("removed_fog_nodes: node %d is still a replica of %d meshes, such as %q",
			node, len(meshes), meshes[0].Definition.Name)
	}
	u.fogNodes.Delete(node)
	u.deleteKey(makeKey(prefixFogNode, node))
	return nil
}
