package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/pki"
)

// GetCallerCertificate returns the verified certificate of the caller, or nil.
func GetCallerCertificate(ctx context.Context) *x509.Certificate {
	if chains := getCallerInfo(ctx).State.VerifiedChains; len(chains) > 0 {
		return chains[0][0]
	}
	return nil
}

// RequireRole returns the node number in the caller's certificate, or a gRPC
// status error unless the certificate has the given role.
func RequireRole(ctx context.Context, role pki.Role) (node uint32, err error) {
	certificate := GetCallerCertificate(ctx)
	if certificate == nil {
		return 0, status.Error(codes.Unauthenticated, "the caller has no verified certificate")
	}
	identity, err := pki.GetIdentity(certificate)
	if err != nil {
		return 0, status.Error(codes.Unauthenticated, err.Error())
	}
	if identity.Role != role {
		return 0, status.Errorf(codes.PermissionDenied, "the caller is %s, expected role %s", identity, role)
	}
	return identity.Node, nil
}

// clientCredentials builds a TLS configuration for each handshake, because
// crypto/tls has no callback with which a client reloads its trusted CAs.
type clientCredentials struct {
	credentials.TransportCredentials
	source   *pki.Credentials
	expected pki.Identity
	backoff  *rejectionBackoff
	traffic  *Traffic
}

func (c clientCredentials) ClientHandshake(
	ctx context.Context, _ string, connection net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	start := time.Now()
	secured, info, err := credentials.NewTLS(c.source.NewClientConfig(c.expected)).
		ClientHandshake(ctx, c.expected.ServerName(), observedConn{connection, c.traffic})
	if err != nil {
		if errors.As(err, new(*tls.CertificateVerificationError)) {
			c.backoff.recordRejection(time.Now(), err)
		}
		return nil, nil, err
	}
	c.backoff.recordRejection(time.Now(), errUnconfirmed)
	if socket, ok := connection.(syscall.Conn); ok {
		err = setStallTimeout(socket, getStallTimeout(time.Since(start))) // the handshake took one round trip
	}
	return &confirmingConn{Conn: secured, backoff: c.backoff}, info, err
}

func (c clientCredentials) Clone() credentials.TransportCredentials { return c }
