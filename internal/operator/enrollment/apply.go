package enrollment

// The center applies a change in one step, during which totals wait. A large file therefore becomes many changes. Each
// has whole records, and so both sides of each move: the result of an interruption is that of a smaller file.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// MaxChangeSize bounds the bytes of the rosters in one change, unless one record has more. A test lowers it.
var MaxChangeSize = 2 << 20

// SignedFile is an open file of signed rosters.
type SignedFile struct {
	*recordfile.Store
	head *enrollmentpb.SignedRosters
	// parts has the record keys of each change.
	parts [][]uint64
}

// OpenSignedFile opens the file at path. The caller closes it.
func OpenSignedFile(path string) (f *SignedFile, err error) {
	f = &SignedFile{head: &enrollmentpb.SignedRosters{}}
	if f.Store, _, err = enrollmentpb.OpenFile(path, f.head, ""); err != nil {
		return nil, err
	}
	recordKeys := slices.DeleteFunc(f.ListKeys(), func(key uint64) bool { return key == enrollmentpb.HeadKey })
	for _, indexes := range enrollmentpb.PackGroups(enrollmentpb.GroupLinked(len(recordKeys), nil), MaxChangeSize,
		func(index int) int { return f.GetSize(recordKeys[index]) }) {
		f.parts = append(f.parts, recordKeys[indexes[0]:][:len(indexes)])
	}
	if len(f.head.Rosters) > 0 || len(f.parts) == 0 { // A file of an earlier release has its rosters in the head.
		f.parts = append([][]uint64{nil}, f.parts...)
	}
	return f, nil
}

// CountParts returns the number of changes that the file needs.
func (f *SignedFile) CountParts() int { return len(f.parts) }

// ReadPart returns the rosters of one change, with the other fields of the file.
func (f *SignedFile) ReadPart(index int) (*enrollmentpb.SignedRosters, error) {
	if f.parts[index] == nil {
		return f.head, nil
	}
	part := &enrollmentpb.SignedRosters{Placement: f.head.Placement, EffectiveInterval: f.head.EffectiveInterval}
	for _, key := range f.parts[index] {
		if err := enrollmentpb.MergeMessage(f.Store, key, part); err != nil {
			return nil, err
		}
	}
	return part, nil
}

// ApplyResult counts the rosters of a file that the center did not hold yet, and the others.
type ApplyResult struct{ NewCount, PresentCount int }

// describeProgress returns the last line of the error of a partial Apply, which ends with suffix, or "".
func (r ApplyResult) describeProgress(suffix string) string {
	if r.NewCount+r.PresentCount == 0 {
		return ""
	}
	return fmt.Sprintf("\nThe center has %d rosters of the file%s", r.NewCount+r.PresentCount, suffix)
}

// Apply commits the signed file at path. It applies nothing unless the whole file is intact and follows the center's
// rosters. After any other error, the center may have the rosters of some of its neighborhoods.
func Apply(ctx context.Context, client *admin.Client, path string) (result ApplyResult, err error) {
	file, err := OpenSignedFile(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	topology, err := client.FetchTopology(ctx)
	if err != nil {
		return result, err
	}
	if err := checkFile(ctx, client, topology, file); err != nil {
		return result, err
	}
	for index := range file.CountParts() {
		signed, request, err := buildPartRequest(topology, file, index)
		if err == nil && len(request.Rosters) > 0 {
			err = client.Apply(ctx, request)
			if leadErr := checkPartLead(client, signed); err != nil && leadErr != nil {
				return result, fmt.Errorf("%w\n%w%s", err, leadErr, result.describeProgress(""))
			}
		}
		if err == nil && len(request.FogNodes)+len(request.Meshes) > 0 && index+1 < file.CountParts() {
			topology, err = client.FetchTopology(ctx)
		}
		if err != nil {
			return result, fmt.Errorf("%w%s", err, result.describeProgress("; the same command applies the rest"))
		}
		result.NewCount += len(request.Rosters)
		result.PresentCount += len(signed.Rosters) - len(request.Rosters)
	}
	if result.NewCount == 0 {
		err = client.ConfirmArchived(ctx)
	}
	return result, err
}

func buildPartRequest(
	topology admin.Topology, file *SignedFile, index int,
) (*enrollmentpb.SignedRosters, *rpc.ApplyRequest, error) {
	signed, err := file.ReadPart(index)
	if err != nil {
		return nil, nil, err
	}
	request, err := BuildRequest(topology, signed)
	return signed, request, err
}

// checkFile fails if the center would refuse a part of file, as far as that can be known.
func checkFile(ctx context.Context, client *admin.Client, topology admin.Topology, file *SignedFile) error {
	var headers []*roster.Roster
	for index := range file.CountParts() {
		_, request, err := buildPartRequest(topology, file, index)
		if err != nil {
			return err
		}
		for _, encoded := range request.Rosters {
			r, err := roster.Parse(encoded)
			if err != nil {
				return err
			}
			headers = append(headers, copyHeader(r))
		}
	}
	return cmp.Or(checkReopenings(ctx, client, topology, headers), client.CheckCenterKeys(ctx, headers))
}

// checkPartLead fails, with the remedy, if it is too late for the file of signed, which has a roster.
func checkPartLead(client *admin.Client, signed *enrollmentpb.SignedRosters) error {
	err := CheckLead(client.Deployment.Timing, signed.EffectiveInterval, time.Now())
	switch {
	case err == nil:
		return nil
	case signed.Rosters[0].IsReset:
		return fmt.Errorf("%w; plan the reset again", err)
	}
	return fmt.Errorf("%w; run fogsum roster supersede", err)
}
