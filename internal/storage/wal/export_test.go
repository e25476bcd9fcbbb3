package wal

const (
	LazyCommitDelay    = lazyCommitDelay
	PathCheckInterval  = pathCheckInterval
	PrewriteScore      = prewriteScore
	SpareFile          = spareFile
	UnreadableFillByte = unreadableFillByte
)

var SyncAndEvictFile = syncAndEvictFile

func (s *Segment) IsPrewritten() bool { return s.isPrewritten() }

func (s *Segment) GetFileSize() int64 { return s.fileSize }

func (l *Log) IsSpareRequested() bool { return l.isSpareRequested() }
