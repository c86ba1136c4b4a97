package recovery_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// selectSet delivers the named sets of a committee of 64 in a random order, and returns the first decision.
func selectSet(random *rand.Rand, named []slotset.Set) (selected slotset.Set, isDecided bool) {
	config := recovery.Config{Threshold: 43}
	for index := range named {
		config.Holders = append(config.Holders, recovery.Holder{Index: index, HasReported: true})
	}
	inquiry := recovery.NewInquiry(config)
	for _, index := range random.Perm(len(named)) {
		if inquiry.AddResponse(index, named[index]); inquiry.CanRecover(nil) {
			return nil, true
		}
		if selected = inquiry.FindNamedSet(func(slotset.Set) bool { return true }); selected != nil {
			return selected, true
		}
	}
	return nil, false
}

func nameSet(named []slotset.Set, set slotset.Set, holderCount int) []slotset.Set {
	return append(named, slices.Repeat([]slotset.Set{set}, holderCount)...)
}

// A recovery needs 44 holders, so it can do without 20. Up to 20 that have answered for a lost set count towards those,
// because nothing tells them from liars. More are believed, whatever another 20 say.
func TestInquiryToleratesTwentyLyingHolders(t *testing.T) {
	random, frozen, invented := rand.New(rand.NewPCG(1, 2)), slotset.New(1, 2), slotset.New(2, 3)
	for liarCount := range 21 {
		for answeredCount := range 65 - liarCount {
			for _, lie := range []slotset.Set{nil, frozen, invented} {
				honest := nameSet(nameSet(nil, frozen, answeredCount), nil, 64-liarCount-answeredCount)
				selected, isDecided := selectSet(random, nameSet(honest, lie, liarCount))
				switch {
				case !isDecided, answeredCount+liarCount <= 20 && selected != nil,
					answeredCount > 20 && !slices.Equal(selected, frozen):
					t.Fatalf("%d holders have answered, and %d name %v: selected is %v, isDecided is %t",
						answeredCount, liarCount, lie, selected, isDecided)
				}
			}
		}
	}
}

func TestInquiryReturnsToASetOfFewHoldersIfOthersAreDark(t *testing.T) {
	config, frozen := recovery.Config{Threshold: 14}, slotset.New(1, 2)
	for index := range 20 {
		config.Holders = append(config.Holders, recovery.Holder{Index: index, HasReported: true})
	}
	inquiry := recovery.NewInquiry(config)
	for index, named := range nameSet(nameSet(nil, frozen, 3), nil, 13) {
		inquiry.AddResponse(index, named)
	}
	isValid := func(slotset.Set) bool { return true }
	for !inquiry.HasAskedAll() {
		if named := inquiry.FindNamedSet(isValid); named != nil {
			t.Fatalf("FindNamedSet is %v before the other holders have timed out", named)
		}
		due := slices.Collect(inquiry.IterateDue(0))
		if len(due) != 4 {
			t.Fatalf("holders %v are due, expected the 4 without a response", due)
		}
		for _, index := range due {
			inquiry.AddRequest(index, 0)
		}
		inquiry.ExpireRequests(0)
	}
	if named := inquiry.FindNamedSet(isValid); !slices.Equal(named, frozen) {
		t.Errorf("FindNamedSet is %v, expected %v", named, frozen)
	}
}
