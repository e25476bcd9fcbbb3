package lock

import (
	"context"
	"errors"
)

// pinSingly is PinForWriting beside lock servers of format.Protocol5, which read only the first name of a request.
func (m *Manager) pinSingly(ctx context.Context, setIndex int, names []string) (isGranted []bool, release func(), err error) {
	var releases []func()
	releaseAll := func() {
		for _, release := range releases {
			release()
		}
	}
	for _, name := range names {
		release, err := m.Pin(ctx, setIndex, name, Write)
		isGranted = append(isGranted, err == nil)
		if err == nil {
			releases = append(releases, release)
		} else if !errors.Is(err, ErrConflict) {
			releaseAll()
			return nil, nil, err
		}
	}
	return isGranted, releaseAll, nil
}
