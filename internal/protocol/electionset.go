package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Limits on the declaration of one member of an election set.
const (
	// MaxElectionsPerMember lets a member queue for all of its elections.
	MaxElectionsPerMember = MaxWaitersPerSession
	// MaxElectionListSize bounds the sum of the names' lengths, so that they fit in a frame.
	MaxElectionListSize = 768 << 10
	MaxElectionWeight   = 1_000_000
)

// HashElections returns the value of ElectionSetPoll.elections_digest.
func HashElections(elections []string) []byte {
	var data []byte
	for _, election := range elections {
		data = append(append(data, election...), 0)
	}
	digest := sha256.Sum256(data)
	return digest[:]
}

// JoinElectionName returns the name of the lock of an election in a set.
func JoinElectionName(setName, election string) string { return setName + "/" + election }

// OmittedSetsName names the status entry that sums a namespace's unlisted election sets.
const OmittedSetsName = "*"

func validateElectionSetPoll(setName string, poll *meridianv1.ElectionSetPoll) error {
	switch {
	case poll.GetMemberId() == 0:
		return errors.New("election_set.member_id must be set")
	case poll.Label == "":
		return errors.New("the label of an election set's member must not be empty")
	case poll.Weight < 1 || poll.Weight > MaxElectionWeight:
		return fmt.Errorf("weight (%d) must be from 1 to %d", poll.Weight, MaxElectionWeight)
	case len(poll.ElectionsDigest) != sha256.Size, len(poll.Elections) > 0 && !bytes.Equal(poll.ElectionsDigest, HashElections(poll.Elections)):
		return errors.New("election_set.elections_digest must be the SHA-256 of the elections")
	case len(poll.Elections) > MaxElectionsPerMember:
		return fmt.Errorf("the number of elections (%d) must not exceed %d", len(poll.Elections), MaxElectionsPerMember)
	case len(poll.DeclinedIndexes) > MaxElectionsPerMember || !slices.IsSorted(poll.DeclinedIndexes):
		return fmt.Errorf("election_set.declined_indexes must be in ascending order, and have at most %d elements", MaxElectionsPerMember)
	}
	size, previous := 0, ""
	for _, election := range poll.Elections {
		if election <= previous {
			return fmt.Errorf("election %.80q follows %.80q, but elections must be non-empty, distinct and in ascending order", election, previous)
		}
		if err := validateText("election", election, MaxNameLength-len(setName)-1); err != nil {
			return err
		}
		size, previous = size+len(election), election
	}
	if size > MaxElectionListSize {
		return newLengthError("the list of elections", size, MaxElectionListSize)
	}
	return ValidateLabel(poll.Label)
}

func validateElectionMove(setName string, move *meridianv1.ElectionMove) error {
	if move.GetElection() == "" {
		return errors.New("election_move.election must not be empty")
	}
	return cmp.Or(validateText("election", move.Election, MaxNameLength-len(setName)-1), validateText("successor", move.Successor, MaxLabelLength))
}
