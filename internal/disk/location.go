package disk

type location struct{}
