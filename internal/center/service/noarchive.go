package service

import (
	"fmt"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	noArchiveKind   = "no_archive"
	noArchiveRemedy = "Run fogsum center archive on a machine away from the center's site."

	incompleteArchiveKind   = "archive_incomplete"
	incompleteArchiveRemedy = "Read the archive's log. Free its disk, or copy each segment that the center has lost " +
		"from a backup to a center node."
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

// AddIncompleteArchiveFinding reports in status, a result of GetStatus, that an archive lacks missingCount segments.
func AddIncompleteArchiveFinding(status *rpc.GetStatusResponse, missingCount uint32) {
	if missingCount == 0 {
		return
	}
	status.FindingCounts[incompleteArchiveKind]++
	status.Findings = append(status.Findings, &rpc.Finding{
		Kind: incompleteArchiveKind, Subject: "center", Remedy: incompleteArchiveRemedy,
		Detail: fmt.Sprintf("The archive lacks %d of the history's segments, so a restore from it would too.",
			missingCount),
	})
}
