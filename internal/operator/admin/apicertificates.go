package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const apiCertificateKind = "api_certificate_mismatch"

// CheckAPICertificates adds a finding to status for each of APIURLs whose certificate names another host.
// Nodes verify each other by identity, so the center itself works with such a certificate, and no API client does.
func (c *Client) CheckAPICertificates(ctx context.Context, status *rpc.GetStatusResponse) {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	findings := make([]*rpc.Finding, len(c.APIURLs))
	var group sync.WaitGroup
	for index, apiURL := range c.APIURLs {
		group.Go(func() { findings[index] = checkAPICertificate(ctx, apiURL) })
	}
	group.Wait()
	findings = slices.DeleteFunc(findings, func(finding *rpc.Finding) bool { return finding == nil })
	if status.FindingCounts == nil {
		status.FindingCounts = map[string]uint32{}
	}
	status.Findings = append(status.Findings, findings...)
	status.FindingCounts[apiCertificateKind] = uint32(len(findings))
}

// checkAPICertificate returns nil for any other failure, because status reports an unreachable node elsewhere.
func checkAPICertificate(ctx context.Context, apiURL string) *rpc.Finding {
	parsed, err := url.Parse(apiURL)
	if err != nil {
		return nil
	}
	// The verification compares the host before it looks for a trusted issuer.
	conn, err := (&tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool()}}).DialContext(ctx, "tcp", parsed.Host)
	if err == nil {
		_ = conn.Close()
	}
	mismatch, isMismatch := errors.AsType[x509.HostnameError](err)
	if !isMismatch {
		return nil
	}
	return &rpc.Finding{
		Kind: apiCertificateKind, Subject: apiURL, Detail: fmt.Sprintf("No API client can connect: %v.", mismatch),
		Remedy: "Correct the node's api_address in centers.yaml, run fogsum certificate rotate, " +
			"and copy the .pem files.",
	}
}
