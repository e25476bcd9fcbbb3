package reference

import (
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
)

// uploadPins has the release function of each DataID under which a request writes copies. The extents
// of a partly transcoded object have several.
type uploadPins map[extent.DataID]func()

func (p uploadPins) protect(client *extentclient.Client, set int, dataID extent.DataID) {
	if p[dataID] == nil {
		p[dataID] = client.Protect(set, dataID)
	}
}

func (p uploadPins) release() {
	for _, release := range p {
		release()
	}
}
