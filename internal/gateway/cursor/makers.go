package cursor

import (
	"encoding/binary"
	"slices"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file has the part of a cursor that names earlier holders, so that no gateway resumes an answer in
// which a machine that computes wrongly took part. They follow the route's holders and standbys. A gateway
// of the last release takes them for more of those, and so can still pass the resume on.

// maxCursorWords is enough for the holders, standbys, scope, makers, replayed tokens and build of any generation.
const maxCursorWords = 2*model.MaxStages + owner.MaxMakers + 5

// appendMakers adds an even number of words to a cursor's holders, since an odd one at the end is the build.
func appendMakers(raw []byte, where owner.Whereabouts, stages int) []byte {
	if len(where.Makers) > 0 {
		raw = padHolders(raw, stages)
	}
	for _, maker := range where.Makers {
		raw = binary.LittleEndian.AppendUint32(raw, maker)
	}
	if len(where.Makers)%2 == 1 {
		raw = append(raw, raw[len(raw)-4:]...)
	}
	return raw
}

func cutMakers(instances []uint32, stages int) (holders []uint32, makers wire.Makers) {
	if len(instances) <= 2*stages {
		return instances, nil
	}
	return slices.Clip(instances[:2*stages]), slices.Compact(instances[2*stages:])
}

// replayedMark is the exclusive or of the two words that count replayed tokens. The last release takes them for makers.
const replayedMark = 0xb1771ed5

func appendReplayed(raw []byte, tokens, stages int) []byte {
	if tokens == 0 {
		return raw
	}
	raw = binary.LittleEndian.AppendUint32(padHolders(raw, stages), uint32(tokens)^replayedMark)
	return binary.LittleEndian.AppendUint32(raw, uint32(tokens))
}

func cutReplayed(words []uint32, stages int) (rest []uint32, tokens uint32) {
	if at := len(words) - 2; at >= 2*stages && words[at]^words[at+1] == replayedMark {
		return words[:at], words[at+1]
	}
	return words, 0
}
