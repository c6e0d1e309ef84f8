package lockstate

import "github.com/cinderholt/meridian/internal/regional/lockstore"

const livenessPageLength = 4096

// livenessPages is a slice that grows without moving more than one page. Copying the records
// of a million sessions would stop all replicas at the same entry, for longer than an election timeout.
type livenessPages struct {
	pages  [][]sessionLiveness
	length int
}

// get returns a pointer that is valid until the next appendRecord.
func (p *livenessPages) get(index lockstore.SessionSlot) *sessionLiveness {
	return &p.pages[index/livenessPageLength][index%livenessPageLength]
}

func (p *livenessPages) appendRecord() {
	if p.length%livenessPageLength == 0 {
		// The first page starts empty, because most tables are small.
		p.pages = append(p.pages, make([]sessionLiveness, 0, min(p.length, livenessPageLength)))
	}
	last := &p.pages[len(p.pages)-1]
	*last, p.length = append(*last, sessionLiveness{}), p.length+1
}
