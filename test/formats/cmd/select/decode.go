package main

import (
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/test/formats"
)

// decodedTransition has the well-formed messages in each part of a transition.
type decodedTransition struct {
	version              uint32
	before, entry, after []proto.Message
}

type decoder func(*formats.Transition) decodedTransition

func decodeGlobal(transition *formats.Transition) decodedTransition {
	command := &delegation.Command{}
	entry := decodeMessage(transition.Entry, command)
	return decodedTransition{command.Version, decodeMessage(transition.Before, &delegation.State{}), entry, decodeMessage(transition.After, &delegation.State{})}
}

func decodeRegional(transition *formats.Transition) decodedTransition {
	entry := &statepb.Entry{}
	messages := decodeMessage(transition.Entry, entry)
	for _, command := range entry.Commands {
		for segment, rest, err := protocol.CutSegment(command.GetBatch().GetSegments()); err == nil; segment, rest, err = protocol.CutSegment(rest) {
			messages = append(messages, decodeItems(segment.Items, &meridianv1.Request{})...)
		}
	}
	return decodedTransition{entry.Version, decodeItems(transition.Before, &statepb.Record{}), messages, decodeItems(transition.After, &statepb.Record{})}
}

func decodeItems(items []byte, prototype proto.Message) (messages []proto.Message) {
	for item, rest, err := protocol.CutItem(items); err == nil; item, rest, err = protocol.CutItem(rest) {
		messages = append(messages, decodeMessage(item, prototype.ProtoReflect().New().Interface())...)
	}
	return messages
}

// decodeMessage returns nothing for malformed data, which some unit tests apply on purpose.
func decodeMessage(data []byte, message proto.Message) []proto.Message {
	if proto.Unmarshal(data, message) != nil {
		return nil
	}
	return []proto.Message{message}
}
