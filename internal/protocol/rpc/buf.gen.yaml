version: v2
plugins:
  - {local: protoc-gen-go, out: ., opt: paths=source_relative}
  - {local: protoc-gen-go-grpc, out: ., opt: paths=source_relative}
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size+clone]
    # Package enrollmentpb uses the standard codec, which can encode deterministically.
    exclude_types:
      - fogsum.v1.AuthorityArchive
      - fogsum.v1.MeterIdentity
      - fogsum.v1.MeterEnrollment
      - fogsum.v1.NeighborhoodHistory
      - fogsum.v1.CommitteeDraw
      - fogsum.v1.Membership
      - fogsum.v1.AuthorityLogEntry
      - fogsum.v1.RosterProposal
      - fogsum.v1.ProposedRoster
      - fogsum.v1.SignedRosters
      - fogsum.v1.SignedRoster
