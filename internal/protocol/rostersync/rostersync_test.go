package rostersync

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// newTestServer serves version 2 of a roster, which removes slot 1 from interval 20.
func newTestServer(t testing.TB, memberCount int) (*Server, *roster.Roster) {
	requireNoError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	signingKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	d := &deployment.Deployment{ID: make([]byte, deployment.IDSize), CenterSigningKey: []byte(signingKey[32:])}
	spec := roster.Spec{
		NeighborhoodID: "n", Epoch: 1, Version: 1, Scheme: scheme.ElGamal, FirstInterval: 10, ExpiryInterval: 99,
	}
	random := rand.NewChaCha8([32]byte{})
	for slot := range memberCount {
		key, err := keys.Generate(random)
		requireNoError(err)
		spec.Members = append(spec.Members, roster.Member{
			ID: fmt.Sprint(slot), Key: key.Public(), EpochKey: keys.Public{9, byte(slot), byte(slot >> 8)},
		})
	}
	r, err := roster.New(spec, rand.NewChaCha8([32]byte{}))
	requireNoError(err)
	r, err = r.Amend(roster.Amendment{Interval: 20, Remove: []string{"1"}})
	requireNoError(err)
	_, signer := trust.SelfCertify(signingKey)
	requireNoError(r.Sign(d, signer))
	route := roster.Route{
		Version: 255, Replicas: []roster.Endpoint{
			{Address: netip.MustParseAddrPort("127.0.0.1:1"), Key: keys.Public{9}},
		},
	}
	requireNoError(route.Sign(d.ID, signingKey))
	encodedRoute, err := route.MarshalBinary()
	requireNoError(err)
	server, err := NewServer(d, encodedRoute, []Epoch{
		{Roster: r, Grants: make([]byte, centerlink.GrantSize*memberCount)},
	})
	requireNoError(err)
	return server, r
}

func TestLargestSectionSurvivesLossDuplicationAndReordering(t *testing.T) {
	server, r := newTestServer(t, roster.MaxInitialMemberCount)
	expected, random := r.EncodePeers(), rand.New(rand.NewPCG(1, 1))
	for _, prefixSize := range []int{0, 32 * 7000, len(expected)} {
		download := NewDownload(SectionMembers, r.Version, expected[:prefixSize])
		var inFlight [][]byte
		for !download.IsComplete() {
			for download.HasRequest() {
				reply, err := server.Respond(keys.Public{}, download.AppendRequest(nil, keys.Public{}))
				if err != nil || len(reply) > wire.MaxBodySize {
					t.Fatalf("reply has %d bytes and error %v", len(reply), err)
				}
				for range random.IntN(3) {
					inFlight = slices.Insert(inFlight, random.IntN(len(inFlight)+1), reply)
				}
			}
			if len(inFlight) == 0 {
				download.HandleTimeout()
				continue
			}
			if _, err := download.HandleReply(inFlight[0]); err != nil {
				t.Fatal(err)
			}
			inFlight = inFlight[1:]
		}
		if !bytes.Equal(download.GetResult(), expected) {
			t.Errorf("the download after a prefix of %d bytes differs from the section", prefixSize)
		}
	}
}

func TestUnknownVersionCompletesWithAnEmptySection(t *testing.T) {
	server, _ := newTestServer(t, 20)
	download := NewDownload(SectionMembers, 1, make([]byte, 64))
	reply, err := server.Respond(keys.Public{}, download.AppendRequest(nil, keys.Public{}))
	if err == nil {
		_, err = download.HandleReply(reply)
	}
	if section, isComplete := download.GetResult(), download.IsComplete(); err != nil || !isComplete ||
		len(section) != 0 {
		t.Errorf("section has %d bytes (complete: %t, error: %v), expected an empty one", len(section), isComplete, err)
	}
}

func TestRepeatedPeriodCannotLowerTheEnrolledCount(t *testing.T) {
	_, r := newTestServer(t, 20)
	section := roster.Period{Slot: 5, From: 10, Until: 11}.Append(r.EncodePeers())
	if _, err := r.ParsePeers(r.GetPeriod(5).Append(section)); err == nil {
		t.Error("a members section with two periods for one slot was accepted")
	}
}

func FuzzRespond(f *testing.F) {
	server, r := newTestServer(f, 100)
	for section := range SectionEpochKey + 2 {
		f.Add(NewDownload(section, r.Version, nil).AppendRequest(nil, r.Members[0].Key))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		if reply, err := server.Respond(r.Members[0].Key, request); err == nil {
			if _, _, _, err := parseReply(reply); err != nil || len(reply) > wire.MaxBodySize {
				t.Errorf("reply of %d bytes is invalid: %v", len(reply), err)
			}
		}
	})
}

func FuzzHandleReply(f *testing.F) {
	section := make([]byte, 1300)
	f.Add(makeReply(chunkAddress{SectionMembers, 1, 32}, section),
		makeReply(chunkAddress{SectionMembers, 1, 32 + ChunkSize}, section))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		download := NewDownload(SectionMembers, 1, section[:32])
		for _, reply := range [][]byte{first, second} {
			isNew, _ := download.HandleReply(reply)
			if isNewAgain, _ := download.HandleReply(reply); isNew && isNewAgain ||
				len(download.data) > MaxSectionSize {
				t.Errorf("a reply counted twice, or the section has %d bytes", len(download.data))
			}
		}
	})
}

func FuzzParseSections(f *testing.F) {
	server, r := newTestServer(f, 20)
	f.Add(server.makeManifest(r.Members[0].Key).Append(nil))
	for _, section := range []Section{SectionEnrollment, SectionCommittee, SectionMembers} {
		f.Add(server.epochs[0].getSection(section, r.Members[0].Key))
	}
	f.Fuzz(func(t *testing.T, section []byte) {
		if manifest, err := ParseManifest(section); err == nil && len(manifest.Append(nil)) != len(section) {
			t.Error("the manifest ignored some bytes")
		}
		if enrollment, err := ParseEnrollment(section); err == nil &&
			enrollment.IsMember() == (len(section) == len(enrollment.Header)) {
			t.Error("the enrollment's membership does not match its length")
		}
		if committee, err := ParseCommittee(&r.Header, section); err == nil &&
			!slices.Equal(committee, r.ListCommitteeKeys()) {
			t.Error("another committee was accepted")
		}
		if members, err := r.ParsePeers(section); err == nil {
			if !slices.Equal(members.Keys, r.ListEpochKeys()) ||
				members.CheckIncluded(r.Limits, 20, r.Enrolled(20)) != nil ||
				members.CheckIncluded(r.Limits, 20, r.Enrolled(19)) == nil {
				t.Error("other members were accepted")
			}
		}
	})
}

func TestEarlierFirmwareIsNotStoppedByAPastEpochOfTheExtendedFormat(t *testing.T) {
	server, r := newTestServer(t, 20)
	server.epochs = make([]servedEpoch, 4)
	for index, isExtended := range []bool{false, true, false, true} {
		other := *r
		if other.Epoch = uint16(index + 1); isExtended {
			other.Format = roster.ExtendedFormat
		}
		server.epochs[index].Roster = &other
	}
	listEpochs := func(respond func(keys.Public, []byte) ([]byte, error)) (epochs []uint16) {
		download := NewDownload(SectionManifest, 7, nil)
		reply, err := respond(r.Members[0].Key, download.AppendRequest(nil, r.Members[0].Key))
		_, replyErr := download.HandleReply(reply)
		manifest, parseErr := ParseManifest(download.GetResult())
		if err := errors.Join(err, replyErr, parseErr); err != nil {
			t.Fatal(err)
		}
		for _, entry := range manifest.Epochs {
			epochs = append(epochs, entry.Epoch)
		}
		return epochs
	}
	// The last epoch stays, so that the meter names its format as the cause of its absence.
	if epochs := listEpochs(server.RespondWithoutExtendedFormat); !slices.Equal(epochs, []uint16{1, 3, 4}) {
		t.Errorf("earlier firmware gets the epochs %v, expected 1, 3 and 4", epochs)
	}
	if epochs := listEpochs(server.Respond); len(epochs) != 4 {
		t.Errorf("other firmware gets the epochs %v, expected all 4", epochs)
	}
}
