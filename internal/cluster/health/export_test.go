package health

const (
	TickInterval      = tickInterval
	StallTimeout      = stallTimeout
	StallMemory       = stallMemory
	IdlePingInterval  = idlePingInterval
	StutterStallCount = stutterStallCount
	SheddingDuration  = sheddingDuration
)
