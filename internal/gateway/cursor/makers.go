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

// maxCursorWords is enough for the holders, standbys, makers and build of any generation.
const maxCursorWords = 2*model.MaxStages + owner.MaxMakers + 1

// appendMakers adds an even number of words to a cursor's holders, since an odd one at the end is the build.
func appendMakers(raw []byte, where owner.Whereabouts, stages int) []byte {
	if len(where.Makers) > 0 && len(where.Holders) == 0 {
		raw = append(raw, make([]byte, 2*stages*4)...)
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
