package service

import "fogsum.example/fogsum/internal/protocol/rpc"

const (
	noArchiveKind   = "no_archive"
	noArchiveRemedy = "Run fogsum center archive on a machine away from the center's site."
)

// AddArchiveFinding reports in status, a result of GetStatus, that the center has totals and no archive. hasReport
// means that one has just reported to this node, which is all that shows it before cluster version 5.
func AddArchiveFinding(status *rpc.GetStatusResponse, hasReport bool) {
	if recovery := status.Recovery; hasReport || recovery.GetHasArchive() || recovery.GetIsDrill() ||
		status.PublishedCount+status.WithheldCount == 0 {
		return
	}
	status.FindingCounts[noArchiveKind]++
	status.Findings = append(status.Findings, &rpc.Finding{
		Kind: noArchiveKind, Subject: "center", Remedy: noArchiveRemedy,
		Detail: "No archive follows the center. A restore would lose the changes since the last backup, and the " +
			"totals since then that are over 7 days old.",
	})
}
